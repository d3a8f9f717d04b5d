package durable

import "os"

// InheritOwner does nothing on Windows, where a new file or folder inherits its folder's rights by itself.
func InheritOwner(*os.File, string) {}

func inheritFolderOwner(string) {}

// GiveToOwnerAbove does nothing on Windows.
func GiveToOwnerAbove(string) {}

// IsForeignLink returns false on Windows, where only somebody who may write a file can link to it.
func IsForeignLink(*os.File, string) bool { return false }

// OwnerCanRead returns true on Windows.
func OwnerCanRead(_, _ string) bool { return true }
