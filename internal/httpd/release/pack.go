package release

import (
	"archive/tar"
	"archive/zip"
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
)

// Pack writes a release archive for this system into dir, and returns an Offer of it. The archive has the program, the
// licences beside it, and the libraries in engineDir unless that is empty. It takes nothing else from either folder.
func Pack(dir, program, engineDir string) (Offer, error) {
	archive := Archive{OS: runtime.GOOS, Arch: runtime.GOARCH}
	write := writeTar
	files := []packedFile{{"kestrel", program}}
	if archive.OS == "windows" {
		write = writeZip
		files[0].name += ".exe"
	}
	files = append(files, filesIn(filepath.Dir(program), `^LICENSE(S-web\.txt)?$`, "")...)
	files = append(files, filesIn(engineDir, `\.(so|dylib|dll|metal)\b|^(LICENSE|NOTICE)`, "engine/")...)

	if err := os.MkdirAll(dir, 0o700); err != nil {
		return Offer{}, err
	}
	out, err := os.Create(filepath.Join(dir, archive.folder()+archive.suffix()))
	if err != nil {
		return Offer{}, err
	}
	if err := errors.Join(write(out, archive.folder()+"/", files), out.Close()); err != nil {
		return Offer{}, err
	}
	return fromFolder(dir)
}

// A packedFile has a name in the archive, and a path on this machine.
type packedFile struct{ name, path string }

// filesIn returns the files in dir whose names match pattern. Each one's name in the archive is its own with prefix before
// it.
func filesIn(dir, pattern, prefix string) (files []packedFile) {
	wanted := regexp.MustCompile(pattern)
	entries, _ := os.ReadDir(dir) // A folder that does not exist has no files to pack.
	for _, entry := range entries {
		if !entry.IsDir() && wanted.MatchString(entry.Name()) {
			files = append(files, packedFile{prefix + entry.Name(), filepath.Join(dir, entry.Name())})
		}
	}
	return files
}

// copyFiles copies each file to the writer that begin returns for it.
func copyFiles(files []packedFile, begin func(name string, info fs.FileInfo) (io.Writer, error)) error {
	for _, file := range files {
		info, err := os.Stat(file.path)
		if err != nil {
			return err
		}
		w, err := begin(file.name, info)
		if err != nil {
			return err
		}
		if err := copyFile(w, file.path); err != nil {
			return err
		}
	}
	return nil
}

func writeTar(out io.Writer, folder string, files []packedFile) error {
	compressed, _ := gzip.NewWriterLevel(out, gzip.BestSpeed) // NewWriterLevel fails only for an invalid level.
	w := tar.NewWriter(compressed)
	err := copyFiles(files, func(name string, info fs.FileInfo) (io.Writer, error) {
		return w, w.WriteHeader(&tar.Header{Name: folder + name, Size: info.Size(), Mode: 0o755, ModTime: info.ModTime()})
	})
	return errors.Join(err, w.Close(), compressed.Close())
}

func writeZip(out io.Writer, folder string, files []packedFile) error {
	w := zip.NewWriter(out)
	err := copyFiles(files, func(name string, _ fs.FileInfo) (io.Writer, error) { return w.Create(folder + name) })
	return errors.Join(err, w.Close())
}
