package chatter_test

import (
	"os"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestACopyThatIsRefusedForAnOlderVersionEvictsNothing(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 10})
	// The user's file lacks the end of the first version, which is downloaded. The file is then published as the second.
	_, file := copyInto(t, "downloads", s.File)
	data := must(os.ReadFile(file))(t)
	for i := len(data) - 5000; i < len(data); i++ {
		data[i] ^= 1
	}
	must(0, os.WriteFile(file, data, 0o600))(t)
	must(u.Import(t.Context(), u.model, file))(t)
	u.pull(u.model)
	_, published := copyInto(t, "operator", file)
	u.awaitListing(must(s.Operator.Publish(t.Context(), published, publish.Options{Name: u.model, ChunkBytes: 300}))(t), true)

	if _, err := u.Copy(t.Context(), u.model, file); err == nil || !strings.Contains(err.Error(), "keep the file") {
		t.Errorf("the copy gave %v", err)
	}
	if held := u.held(s.Model); held < s.Model.Len() {
		t.Errorf("only %d of the first version's %d slices are left", held, s.Model.Len())
	}
}
