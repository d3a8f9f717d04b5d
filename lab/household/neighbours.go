//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"net"
	"time"
)

// These are the other users of the home's link, and the machine that they talk to.

// A call is 1 Mbit/s each way.
const (
	callEvery       = 10 * time.Millisecond
	callPacketBytes = 1222
)

// playCall imitates a video call, and records its delays. It starts a second early, to learn the round trip of the idle link.
func playCall(ctx context.Context, p part, r *recorder) error {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(p.Addr))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	time.Sleep(time.Until(p.Begin) - time.Second)
	go func() {
		packet := make([]byte, callPacketBytes)
		for ticks := time.Tick(callEvery); ctx.Err() == nil; <-ticks {
			now := time.Now()
			binary.BigEndian.PutUint64(packet, uint64(now.UnixNano()))
			_, _ = socket.Write(packet) // A packet that cannot be sent counts as lost.
			r.at(now, func(int) { r.Sent++ })
		}
	}()
	idle := time.Hour
	for packet := make([]byte, callPacketBytes); ; {
		if _, err := socket.Read(packet); err != nil {
			return err
		}
		sent := time.Unix(0, int64(binary.BigEndian.Uint64(packet)))
		took := time.Since(sent)
		idle = min(idle, took)
		r.at(sent, func(second int) { r.AddedMs[second] = append(r.AddedMs[second], (took-idle).Seconds()*1e3) })
	}
}

// playRival runs the upload that competes with the node, as fast as TCP will go.
func playRival(ctx context.Context, p part, _ *recorder) error {
	time.Sleep(time.Until(p.Begin))
	c, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(p.Addr))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { c.Close() })
	for data := make([]byte, chunkBytes); err == nil; {
		_, err = c.Write(data)
	}
	return err
}

// playFar echoes the call, and counts the rival's upload.
func playFar(_ context.Context, p part, r *recorder) error {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(p.Addr))
	if err != nil {
		return err
	}
	go func() {
		for packet := make([]byte, callPacketBytes); ; {
			if n, from, err := socket.ReadFromUDPAddrPort(packet); err == nil {
				_, _ = socket.WriteToUDPAddrPort(packet[:n], from) // An echo that cannot be sent counts as lost.
			}
		}
	}()
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(p.Addr))
	if err != nil {
		return err
	}
	c, err := listener.Accept()
	for buf := make([]byte, chunkBytes); err == nil; {
		var n int
		n, err = c.Read(buf)
		r.received(n)
	}
	return err
}
