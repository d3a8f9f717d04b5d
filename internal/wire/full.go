package wire

// Full tells a peer that a tracker has no room for it. It answers a Hello, or ends a session whose place has gone to another
// peer. The peer hangs up and tries again later. One that does not know the message is hung up on.
type Full struct{}

// Kind implements Message.
func (*Full) Kind() Kind { return KindFull }

func (*Full) fields(*codec) {}
