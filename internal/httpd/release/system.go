package release

import "strings"

// For returns the archive that best fits a browser with the given User-Agent, or nil if none fits, and all the other
// archives.
func (o Offer) For(userAgent string) (likeliest *Archive, others []Archive) {
	os, arch := systemOf(userAgent)
	for _, archive := range o.Archives {
		fits := archive.OS == os && archive.Arch == arch
		if likeliest == nil && fits {
			likeliest = &archive
		} else {
			others = append(others, archive)
		}
	}
	return likeliest, others
}

// systemOf guesses a visitor's system from its User-Agent. It returns empty strings for a phone. It takes every Mac for
// Apple silicon, since Mac browsers claim to be on Intel whatever they run on.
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

// System returns the everyday name of the archive's system, such as "Linux on ARM".
func (a Archive) System() string {
	return map[string]string{
		"linux/amd64": "Linux", "linux/arm64": "Linux on ARM",
		"windows/amd64": "Windows", "windows/arm64": "Windows on ARM",
		"darwin/amd64": "a Mac with an Intel processor", "darwin/arm64": "a Mac with Apple silicon",
	}[a.OS+"/"+a.Arch]
}

// Command returns the shell command that unpacks the archive and starts its program, on the archive's system.
func (a Archive) Command() string {
	if a.OS == "windows" {
		return "tar xf " + a.Name + "; " + a.Program()
	}
	return "tar xf " + a.Name + " && " + a.Program()
}

// Program returns what to type to start the unpacked program, which is not on the PATH.
func (a Archive) Program() string {
	if a.OS == "windows" {
		return `.\` + a.folder() + `\kestrel`
	}
	return a.folder() + "/kestrel"
}

// ChecksumCommand returns the shell command that prints the archive's SHA-256, on the archive's system.
func (a Archive) ChecksumCommand() string {
	return map[string]string{"linux": "sha256sum ", "darwin": "shasum -a 256 ", "windows": "Get-FileHash "}[a.OS] + a.Name
}

func (a Archive) suffix() string {
	if a.OS == "windows" {
		return ".zip"
	}
	return ".tar.gz"
}

// folder returns the name of the folder that the archive unpacks to.
func (a Archive) folder() string { return "kestrel-" + a.OS + "-" + a.Arch }
