package chatter_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestAnExportSparesAnImportWithTheUsersOwnHeader(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	from := must(gguf.Open(s.File))(t)
	defer from.Close()
	extra := from.Tensors[0]
	extra.Name = "extra.weight"
	for what, header := range map[string]*gguf.Header{
		"template": must(gguf.NewHeader(append(slices.Clone(from.Metadata), gguf.KV{Key: "tokenizer.chat_template", Value: "mine"}), slices.Clone(from.Tensors)))(t),
		"tensor":   must(gguf.NewHeader(from.Metadata, append(slices.Clone(from.Tensors), extra)))(t),
	} {
		var own bytes.Buffer
		must(0, gguf.Write(&own, header, func(tensor gguf.Tensor, w io.Writer) error {
			old, _ := from.Tensor(tensor.Name) // The extra one gets the file's first bytes.
			_, err := io.Copy(w, io.NewSectionReader(from, old.Offset, tensor.Bytes()))
			return err
		}))(t)
		path := filepath.Join(t.TempDir(), "mine.gguf")
		must(0, os.WriteFile(path, own.Bytes(), 0o600))(t)
		u := newUser(t, s, node.Config{})
		must(u.Import(t.Context(), u.model, path))(t)
		if _, err := u.Export(t.Context(), u.model, path); err == nil || !bytes.Equal(must(os.ReadFile(path))(t), own.Bytes()) {
			t.Errorf("an export over a file with the user's own %s gives %v", what, err)
		}
	}
}
