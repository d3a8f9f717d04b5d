package endpoint

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
)

func TestAClientThatComesBetweenTwoServersGetsTheSecond(t *testing.T) {
	port, err := OpenPort("127.0.0.1:0", Access{})
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	first, err := port.Serve(Access{}, http.NotFoundHandler())
	if err != nil {
		t.Fatal(err)
	}
	first.Close()
	address := strings.TrimPrefix(first.URL(), "http://")
	client, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatalf("the port has been given up: %v", err)
	}
	defer client.Close()
	fmt.Fprintf(client, "GET /healthz HTTP/1.0\r\nHost: %s\r\n\r\n", address)

	second, err := port.Serve(Access{}, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) }))
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	if status, err := bufio.NewReader(client).ReadString('\n'); !strings.Contains(status, "418") {
		t.Errorf("got %q and %v", status, err)
	}
}
