package transport

// isRepeatingInVain reports whether the system has sent the same bytes several times in a row, and had no answer.
func isRepeatingInVain(c TCPConn) bool {
	const timeouts = 3 // Chance losses seldom cause so many. They take over a second.
	info, err := tcpInfo(c)
	return err == nil && info != nil && info.Retransmits >= timeouts
}
