package llamatest

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	_ "github.com/ardanlabs/jinja" // This keeps the module in go.mod, for the templates in its test data.
)

// These name the chat templates of real models, for Template. The templates belong to their
// publishers, so they are not kept in this repository. Those whose names have a colon come from a
// package that scripts/install-test-deps.sh downloads, and the others come with a Go module.
const (
	TemplateQwen3         = "Qwen3-8B-Q8_0"
	TemplateQwen3Coder    = "qwen3-coder:30b"
	TemplateQwen35        = "Qwen3.5-35B-A3B-Q8_0"
	TemplateGPTOSS        = "gpt-oss-20b-Q8_0"
	TemplateDeepSeekV3    = "deepseek-v3:671b"
	TemplateDeepSeekV31   = "deepseek-v3.1:latest"
	TemplateDeepSeekV4    = "DeepSeek-V4-Flash"
	TemplateGLM           = "GLM-5.2"
	TemplateKimiK3        = "Kimi-K3"
	TemplateLlama3        = "Llama-3.2-1B-Instruct-GGUF"
	TemplateLlama4        = "llama4:latest"
	TemplateMixtral       = "mixtral:8x7b"
	TemplateGemma4        = "gemma-4-26B-A4B-it-UD-Q8_K_XL"
	TemplateMistralMedium = "Mistral-Medium-3.5-128B-GGUF"
	TemplateMinistral     = "Ministral-3-14B-Instruct-2512-Q4_0"

	// The engine does not know how this family marks tool calls.
	TemplateLFM2 = "LFM2.5-VL-1.6B-Q8_0"
)

// Template returns a real model's chat template.
func Template(tb testing.TB, name string) string {
	tb.Helper()
	read := templateFromModule
	if strings.Contains(name, ":") {
		read = templateFromPackage
	}
	source, err := read(name)
	if errors.Is(err, fs.ErrNotExist) && os.Getenv("CI") == "" {
		tb.Skip("the chat templates are not installed; make test installs them")
	}
	if err != nil {
		tb.Fatalf("the template of %s is missing (try: make test-deps): %v", name, err)
	}
	return source
}

func templateFromModule(name string) (string, error) {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/ardanlabs/jinja").Output()
	if err != nil {
		return "", err
	}
	source, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(dir)), "testdata", "templates", name+".jinja"))
	return string(source), err
}

func templateFromPackage(name string) (source string, err error) {
	home, err := os.UserHomeDir()
	if err != nil {
		return "", err
	}
	all, err := os.ReadFile(filepath.Join(home, ".cache", "kestrel-tests", "chat-templates.ts"))
	if err != nil {
		return "", err
	}
	entry := regexp.MustCompile(`"library/` + regexp.QuoteMeta(name) + `",\s+gguf: (".*"),`).FindSubmatch(all)
	if entry == nil {
		return "", os.ErrNotExist
	}
	return source, json.Unmarshal(entry[1], &source)
}

// Tags returns the tags for reasoning and tool calls that are special tokens in the vocabularies of the known families.
func Tags() []string {
	return strings.Fields(`<think> </think> <tool_call> </tool_call> <arg_key> </arg_key> <arg_value> </arg_value>
		<|channel|> <|message|> <|end|> <|start|> <|constrain|> <|open|> <|close|> <|sep|> ｜DSML｜
		<｜tool▁calls▁begin｜> <｜tool▁calls▁end｜> <｜tool▁call▁begin｜> <｜tool▁call▁end｜> <｜tool▁sep｜>
		<|tool_calls_section_begin|> <|tool_calls_section_end|> <|tool_call_begin|> <|tool_call_argument_begin|> <|tool_call_end|>
		<|channel> <channel|> <|tool_call> <tool_call|> <|"|> [THINK] [/THINK] [TOOL_CALLS] [ARGS]`)
}
