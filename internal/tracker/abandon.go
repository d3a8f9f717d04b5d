package tracker

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A request that an overloaded tracker has dropped is repeated until it gets through, often after its
// sender has stopped waiting. Answering those in full would take the time that the others need.

// A quickMessage is a message that the goroutine which reads the socket can handle.
type quickMessage struct {
	wire.Message
	frameBytes int
	// abandoned means that the message is a query whose answer nobody will read.
	abandoned bool
}

// decodeQuick decodes the quick messages at the start of a request, as many as buffer has capacity for.
func decodeQuick(buffer []quickMessage, request []byte) []quickMessage {
	messages := buffer[:0]
	for len(request) > 0 && len(messages) < cap(messages) {
		m, size := wire.Decode(request)
		if size == 0 || !isQuick(m) {
			break
		}
		if abandon, ok := m.(*wire.Abandon); ok {
			markAbandoned(messages, abandon.Except)
		}
		messages = append(messages, quickMessage{Message: m, frameBytes: size})
		request = request[size:]
	}
	return messages
}

// markAbandoned marks all the queries among messages, except the last few.
func markAbandoned(messages []quickMessage, except int) {
	for i, m := range slices.Backward(messages) {
		if isQuery(m.Message) {
			messages[i].abandoned = except <= 0
			except--
		}
	}
}

// emptyAnswer returns the cheapest answer to a query. Each needs one, since answers are matched to queries by their order.
func emptyAnswer(query wire.Message) wire.Message {
	if query.Kind() == wire.KindGetDemand {
		return new(wire.Demands)
	}
	return new(wire.Sources)
}
