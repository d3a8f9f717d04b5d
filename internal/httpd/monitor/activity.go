package monitor

import (
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (s scrape) claims(c wire.Claims) {
	s.add("swarm_claimed_waiting_chats", "Chats that say that they are waiting for weights.", float64(c.WaitingChats))
	for statistic, lateMs := range map[string]int64{"median": c.MedianLateMs, "p99": c.P99LateMs} {
		s.add("swarm_claimed_late_seconds", "How much longer those chats say that they have waited than their own downlinks needed.",
			float64(lateMs)/1000, label{"statistic", statistic})
	}
	s.add("swarm_claimed_upload_bytes_per_second", "The upload that peers say is in use.", float64(c.SentBytesPerS))
	s.add("swarm_claimed_uplink_bytes_per_second", "The upload that peers say that they have.", float64(c.UpBytesPerS))
}

func (s scrape) gifts(gifts []node.Gift) {
	for _, gift := range gifts {
		donor := label{"donor", gift.Name}
		s.add("enrolled_online", "1 if an enrolled donor is online and counted, and otherwise 0.", oneIf(gift.Online), donor)
		if gift.Online {
			s.add("enrolled_disk_bytes", "Disk that an enrolled donor gives.", float64(gift.DiskBytes), donor)
			s.add("enrolled_held_bytes", "How much of an enrolled donor's disk is in use.", float64(gift.HeldBytes), donor)
			s.add("enrolled_sent_bytes_total", "Bytes of weights that an enrolled donor has uploaded since it started.", float64(gift.SentBytes), donor)
		}
	}
}
