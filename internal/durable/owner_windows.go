package durable

import "os"

// On Windows, a new file or folder inherits its folder's rights by itself.

func inheritOwner(*os.File, string) {}

func inheritFolderOwner(string) {}
