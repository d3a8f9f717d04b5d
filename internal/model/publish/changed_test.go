package publish

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

// A replacingServer serves the first of two files until it is told to serve the second.
type replacingServer struct {
	files [2][]byte
	// header is the name of the HTTP header that identifies the file's version, such as ETag. It is
	// empty if the server sends none.
	header string
	// values holds the value of that header for each of the two files.
	values  [2]string
	current atomic.Int32
}

func (s *replacingServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	i := s.current.Load()
	if s.header != "" {
		w.Header().Set(s.header, s.values[i])
	}
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(s.files[i]))
}

func TestAFileReplacedOnItsServerIsNotSigned(t *testing.T) {
	const monday, tuesday = "Mon, 04 Jan 2027 10:00:00 GMT", "Tue, 05 Jan 2027 10:00:00 GMT"
	first := tiny(1).Write(t)
	files := [2][]byte{must(os.ReadFile(first)), must(os.ReadFile(tiny(2).Write(t)))}
	want := must(newFolder(t).Slice(t.Context(), first, Options{Name: "m"})).Hash()

	for name, tc := range map[string]struct {
		header     string
		values     [2]string
		wantReread bool
	}{
		"a strong tag":          {"ETag", [2]string{`"a"`, `"b"`}, true},
		"a weak tag that stays": {"ETag", [2]string{`W/"a"`, `W/"a"`}, true},
		"a time":                {"Last-Modified", [2]string{monday, tuesday}, true},
		"a time that stays":     {"Last-Modified", [2]string{monday, monday}, true},
		"no validator":          {wantReread: true},
	} {
		t.Run(name, func(t *testing.T) {
			origin := &replacingServer{files: files, header: tc.header, values: tc.values}
			server := httptest.NewServer(origin)
			defer server.Close()
			client := httprange.NewClient(httprange.Config{})
			defer client.Close()
			open := func(address string) (gguf.Source, error) { return client.Open(t.Context(), address) }
			f := newFolder(t)

			// Replace the file when this share of it has been read. With a share of 1, only the
			// check after the last slice can notice.
			for _, share := range []float64{0.5, 1} {
				origin.current.Store(0)
				replace := func(done, total int64) {
					if float64(done) >= share*float64(total) {
						origin.current.Store(1)
					}
				}
				_, err := f.PublishURL(t.Context(), server.URL+"/m.gguf", open, Options{Progress: replace})
				wantRefusal(t, f, err)
			}

			origin.current.Store(0)
			var reread bool
			entry, err := f.PublishURL(t.Context(), server.URL+"/m.gguf", open, Options{Rereading: func() { reread = true }})
			if err != nil || entry.Manifest != want || reread != tc.wantReread {
				t.Errorf("a file that stayed as it was: got manifest %v and %v, want %v; read again: %t", entry.Manifest, err, want, reread)
			}
		})
	}
}

func TestALocalFileThatChangesIsNotSigned(t *testing.T) {
	for name, change := range map[string]func(path, other string) error{
		"overwritten": func(path, other string) error {
			file := must(os.OpenFile(path, os.O_WRONLY, 0))
			defer file.Close()
			_, err := file.Write(must(os.ReadFile(other)))
			return err
		},
		"replaced": func(path, other string) error { return os.Rename(other, path) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFolder(t)
			path := tiny(1).Write(t)
			other := tiny(2).Write(t)
			yesterday := time.Now().AddDate(0, 0, -1)
			for _, file := range []string{path, other} {
				if err := os.Chtimes(file, yesterday, yesterday); err != nil {
					t.Fatal(err)
				}
			}
			var changed bool
			_, err := f.Publish(t.Context(), path, Options{Progress: func(int64, int64) {
				if changed {
					return
				}
				changed = true
				if err := change(path, other); err != nil {
					t.Error(err)
				}
			}})
			wantRefusal(t, f, err)
		})
	}
}

func wantRefusal(t *testing.T, f *Folder, err error) {
	t.Helper()
	if models := must(f.Catalog()).Models; err == nil || !strings.Contains(err.Error(), " changed ") || len(models) > 0 {
		t.Errorf("got error %v, and a catalogue of %d models", err, len(models))
	}
}
