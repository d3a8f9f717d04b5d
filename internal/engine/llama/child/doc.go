// Package child is the process in which llama.cpp runs. It calls the prebuilt
// libraries through purego, so the program needs no C compiler.
//
// llama.cpp believes that it has the whole model. A gate in front of each backend
// stops a graph just before it multiplies by experts, reads which ones the router
// picked, and has the parent supply those that are absent.
//
// A mistake in that must never be a wrong answer. In RAM, experts lie in an arena
// where only verified bytes are readable, so a mistake is a crash. On a GPU, each
// graph logs the experts that it used, and fails if one of them was absent.
package child
