module github.com/kestrel-commons/kestrel

go 1.26
