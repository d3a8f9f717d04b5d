module github.com/kestrel-commons/kestrel

go 1.26

require (
	github.com/klauspost/cpuid/v2 v2.0.9 // indirect
	go.yaml.in/yaml/v3 v3.0.6 // indirect
	lukechampine.com/blake3 v1.5.3 // indirect
)
