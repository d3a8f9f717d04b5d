// Command stock measures kestrel serve beside llama.cpp's own llama-server, through their APIs, on a model with random weights.
// It runs on Linux, as root, and docs/contributing/engines.md says how. Its arguments choose among these trials:
//
//	disk     how fast the disk gives experts, which limits any engine
//	reply    tokens a second, with a model that is larger than the RAM
//	history  how often a fresh history of 21 messages reads that model
//	turns    a reply, the next turn and a short request, with the model in RAM
//	check    how long Kestrel goes on checking an imported model after a short request
//	wait     how long a short request takes beside a long reply
//	reuse    how much of a prompt is reused after an edit, or a restart
//
// It ends with a table of the medians of reply, history, turns and check.
package main
