package wire

// MaxGifts is the most enrolled donors that a Status may list.
const MaxGifts = 4096

// Activity is what a peer claims to be doing. It is only shown to people, and nothing is decided on it. A private chatter leaves it zero.
type Activity struct {
	// Stated means that the peer has filled in the other fields.
	Stated bool
	// SentBytes counts the weights that the peer has uploaded since it started. A chatter leaves it zero.
	SentBytes int64
	// SentBytesPerS is the rate at which the peer uploaded weights between its last two heartbeats.
	SentBytesPerS int64
	// ChatWaits means that a chat on the peer is waiting for weights.
	ChatWaits bool
	// LateMs is how much longer that chat has waited in this turn than its own downlink needed.
	LateMs int64
}

func (c *codec) activity(a *Activity) {
	c.bool(&a.Stated)
	number(c, &a.SentBytes)
	number(c, &a.SentBytesPerS)
	c.bool(&a.ChatWaits)
	number(c, &a.LateMs)
}

// Claims sums up the Activity of one tracker's peers.
type Claims struct {
	WaitingChats int `json:"waiting_chats"`
	// MedianLateMs and P99LateMs are taken over the chats that are waiting.
	MedianLateMs int64 `json:"median_late_ms"`
	P99LateMs    int64 `json:"p99_late_ms"`
	// SentBytesPerS is the upload that is in use, and UpBytesPerS is that plus what seeds and donors have to spare, as far as they have measured it.
	SentBytesPerS int64 `json:"sent_bytes_per_s"`
	UpBytesPerS   int64 `json:"up_bytes_per_s"`
}

func (c *codec) claims(m *Claims) {
	number(c, &m.WaitingChats)
	number(c, &m.MedianLateMs)
	number(c, &m.P99LateMs)
	number(c, &m.SentBytesPerS)
	number(c, &m.UpBytesPerS)
}

// A Gift is what the donor with one enrolled invite says that it gives.
type Gift struct {
	// Invite is the public key of the invite's ticket.
	Invite [32]byte `json:"-"`
	// Online means that the tracker counts a donor with that invite. The figures are zero otherwise.
	Online    bool  `json:"online"`
	DiskBytes int64 `json:"disk_bytes"`
	HeldBytes int64 `json:"held_bytes"`
	// SentBytes counts the weights that the donor has uploaded since it started.
	SentBytes int64 `json:"sent_bytes"`
}

func (c *codec) gift(g *Gift) {
	c.fixed(g.Invite[:])
	c.bool(&g.Online)
	number(c, &g.DiskBytes)
	number(c, &g.HeldBytes)
	number(c, &g.SentBytes)
}
