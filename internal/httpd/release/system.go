package release

import "strings"

// For divides the archives into the likeliest for a browser with that User-Agent, which is nil if none fits, and the others.
func (o Offer) For(userAgent string) (likeliest *Archive, others []Archive) {
	os, arch := systemOf(userAgent)
	for _, archive := range o.Archives {
		if likeliest == nil && archive.OS == os && archive.Arch == arch {
			likeliest = &archive
		} else {
			others = append(others, archive)
		}
	}
	return likeliest, others
}

// systemOf returns no system for a telephone. Every Mac's browser claims to be on Intel, which few still are.
func systemOf(userAgent string) (os, arch string) {
	has := func(word string) bool { return strings.Contains(strings.ToLower(userAgent), word) }
	arch = "amd64"
	if has("aarch64") || has("arm64") {
		arch = "arm64"
	}
	switch {
	case has("android") || has("mobile"):
		return "", ""
	case has("windows"):
		return "windows", arch
	case has("macintosh"):
		return "darwin", "arm64"
	case has("linux"):
		return "linux", arch
	}
	return "", ""
}

// System returns what people call the machines that the archive is for.
func (a Archive) System() string {
	return map[string]string{
		"linux/amd64": "Linux", "linux/arm64": "Linux on ARM",
		"windows/amd64": "Windows", "windows/arm64": "Windows on ARM",
		"darwin/amd64": "a Mac with an Intel processor", "darwin/arm64": "a Mac with Apple silicon",
	}[a.OS+"/"+a.Arch]
}

// Command returns what unpacks the archive and starts its program, in the system's usual shell.
func (a Archive) Command() string {
	if a.OS == "windows" {
		return "tar xf " + a.Name + `; .\` + a.folder() + `\kestrel`
	}
	return "tar xf " + a.Name + " && " + a.folder() + "/kestrel"
}

// ChecksumCommand returns what prints the archive's SHA-256 on its system.
func (a Archive) ChecksumCommand() string {
	return map[string]string{"linux": "sha256sum ", "darwin": "shasum -a 256 ", "windows": "Get-FileHash "}[a.OS] + a.Name
}

// folder is the one that the archive unpacks to.
func (a Archive) folder() string { return "kestrel-" + a.OS + "-" + a.Arch }
