// Package child is the process in which llama.cpp runs. It calls the prebuilt
// libraries through purego, so the program needs no C compiler.
//
// llama.cpp is set up as if it had the whole model. This package hooks the function with which each
// backend computes a graph, and calls such a hook a gate. A gate stops the graph just before it
// multiplies by experts, reads which ones the router picked, and has the parent supply those that
// are absent.
//
// A bug in a gate must never cause a wrong answer. In RAM, experts lie in an arena where only
// verified bytes are readable, so using an absent expert crashes the process. On a GPU, each graph
// logs the experts that it used, and fails if one of them was absent.
package child
