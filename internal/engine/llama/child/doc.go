// Package child is the process in which llama.cpp runs. It calls the prebuilt
// libraries through purego, so the program needs no C compiler.
//
// llama.cpp believes that it has the whole model. The experts' tensors really
// point into an arena of address space that cannot be read. A gate in front of
// the CPU backend stops each graph just before it multiplies by experts, reads
// which ones the router picked, and has the parent supply those that are absent.
// Only verified bytes ever become readable, so a mistake anywhere in this scheme
// is a crash, and never a wrong answer.
package child
