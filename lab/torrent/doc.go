// Package torrent is a rival system to compare Kestrel with: the same engine, fed by a BitTorrent swarm.
//
// Each model is one torrent with a file a slice. Seeds have all of it. A donor
// fetches a random share that fits its disk. A chatter fetches what its engine
// asks for with piece deadlines, prefetches at a lower priority what Kestrel
// would, and uploads what it has. Trackers are plain HTTP ones. Peers are
// Debian's python3-libtorrent, run by peer.py.
//
// Two things favour the rival: the torrent file, the manifest and the counts of
// use reach a node through a shared folder, at no cost, and a chatter's disk has no cap.
package torrent
