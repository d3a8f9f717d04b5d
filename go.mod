module github.com/kestrel-commons/kestrel

go 1.26

require (
	github.com/klauspost/cpuid/v2 v2.0.9 // indirect
	lukechampine.com/blake3 v1.5.3 // indirect
)
