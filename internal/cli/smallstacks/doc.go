// Package smallstacks gives the threads of a program that imports it small stacks, on Linux. The C library would map 8 MB for each, and a
// busy node has one for each core and each wait for the disk, so that a limit on its memory would end it (journal/large-donors.md).
package smallstacks
