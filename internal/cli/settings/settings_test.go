package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func writeFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), FileName)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPrecedence(t *testing.T) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	want := map[string]string{"by-flag": "flag", "by-env": "env", "by-file": "file", "unset": "default", "no-setting": "default"}
	for name := range want {
		flags.String(name, "default", "")
	}
	Declare(flags, "by-flag", "by-env", "by-file", "unset")
	for _, variable := range []string{"KESTREL_BY_FLAG", "KESTREL_BY_ENV", "KESTREL_NO_SETTING"} {
		t.Setenv(variable, "env")
	}
	path := writeFile(t, "by-flag='file'\nby-env='file'\nby-file='file'\nof-another-command=1")

	if err := flags.Parse([]string{"--by-flag=flag"}); err != nil {
		t.Fatal(err)
	}
	if err := FromEnvironment(flags); err != nil {
		t.Fatal(err)
	}
	if err := FromFile(flags, path, func(string) bool { return true }); err != nil {
		t.Fatal(err)
	}
	for name, value := range want {
		if got, _ := flags.GetString(name); got != value {
			t.Errorf("%s = %q, want %q", name, got, value)
		}
	}
}

func TestMistakesNameTheFile(t *testing.T) {
	for _, text := range []string{"cuont = 1", "count = 'many'", "count = [1, 2]", "count ="} {
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.Int("count", 0, "")
		Declare(flags, "count")
		err := FromFile(flags, writeFile(t, text), func(key string) bool { return key == "count" })
		if err == nil || !strings.Contains(err.Error(), FileName) {
			t.Errorf("%q: got %v", text, err)
		}
	}
}
