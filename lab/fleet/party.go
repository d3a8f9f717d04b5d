//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// A message between machines is its kind, its length in four bytes, and its body.
const (
	// packetsKind carries the nodes' packets. See carrier.go.
	packetsKind byte = iota
	// meetingKind says that the sender has come to its next meeting, and carries its word.
	meetingKind

	messageHeadBytes = 5
	maxMessageBytes  = 64 << 20
	// maxQueuedMessages is a few seconds' worth. Packets beyond it are lost.
	maxQueuedMessages = 512
)

// A party is the machines of a run, as one of them sees them. Each sends to each, itself included, over a TCP connection.
type party struct {
	listener net.Listener
	outboxes []chan []byte
	// words holds what each machine has said at the meetings that this one has not finished yet.
	words []chan string
	// lost is closed when a connection has ended.
	lost   chan struct{}
	losing sync.Once
}

// joinParty connects to every machine, and waits for those that do not listen yet. Another goroutine calls deliver for each message of packets.
func joinParty(ctx context.Context, machines []string, nth int, deliver func(packets []byte)) (*party, error) {
	listener, err := net.Listen("tcp", machines[nth])
	if err != nil {
		return nil, err
	}
	p := &party{listener: listener, lost: make(chan struct{})}
	for range machines {
		p.outboxes = append(p.outboxes, make(chan []byte, maxQueuedMessages))
		p.words = append(p.words, make(chan string, 2)) // A machine is at most one meeting ahead.
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go p.read(conn, deliver)
		}
	}()
	for i, addr := range machines {
		conn, err := net.Dial("tcp", addr)
		for ; err != nil; conn, err = net.Dial("tcp", addr) {
			if !ctxtime.Sleep(ctx, 200*time.Millisecond) {
				return nil, fmt.Errorf("machine %d never answered: %w", i, err)
			}
		}
		p.outboxes[i] <- binary.BigEndian.AppendUint16(nil, uint16(nth))
		go func() {
			for message := range p.outboxes[i] {
				_, _ = conn.Write(message) // The other machine's connection to this one ends too, which read notices.
			}
		}()
	}
	return p, nil
}

func (p *party) read(conn net.Conn, deliver func([]byte)) {
	defer conn.Close()
	in := bufio.NewReaderSize(conn, 1<<16)
	var from uint16
	if binary.Read(in, binary.BigEndian, &from) != nil || int(from) >= len(p.words) {
		return
	}
	defer p.losing.Do(func() { close(p.lost) })
	for {
		var head [messageHeadBytes]byte
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return
		}
		body := make([]byte, min(binary.BigEndian.Uint32(head[1:]), maxMessageBytes))
		if _, err := io.ReadFull(in, body); err != nil {
			return
		}
		if head[0] == packetsKind {
			deliver(body)
		} else {
			p.words[from] <- string(body)
		}
	}
}

// seal fills in the head of a message, for which its first bytes have been left free.
func seal(kind byte, message []byte) []byte {
	message[0] = kind
	binary.BigEndian.PutUint32(message[1:], uint32(len(message)-messageHeadBytes))
	return message
}

// sendPackets reports false if the machine is too far behind to take them.
func (p *party) sendPackets(machine int, message []byte) bool {
	select {
	case p.outboxes[machine] <- seal(packetsKind, message):
		return true
	default:
		return false
	}
}

// meet waits until every machine has called it as often as this one, and returns the word that each has brought.
func (p *party) meet(ctx context.Context, word string) (words []string, _ error) {
	message := seal(meetingKind, append(make([]byte, messageHeadBytes), word...))
	for _, outbox := range p.outboxes {
		select {
		case outbox <- message:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	for i, said := range p.words {
		select {
		case word := <-said:
			words = append(words, word)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-p.lost:
			select {
			case word := <-said: // The last meeting may be over already for some.
				words = append(words, word)
			case <-time.After(5 * time.Second):
				return nil, fmt.Errorf("a machine has left the run, while this one waited for machine %d", i)
			}
		}
	}
	return words, nil
}
