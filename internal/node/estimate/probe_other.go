//go:build !linux

package estimate

import "os"

func dropPages(*os.File) bool { return false }
