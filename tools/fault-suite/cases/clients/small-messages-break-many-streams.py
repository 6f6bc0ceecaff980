"""As small-messages-break-a-shared-stream, but with 128 streams of 1,500 calls on one connection.

All are opened before any sends, since a gateway may refuse a stream once calls hold half of its memory.
The gateway must answer every call. With CONTROL=1 a message has 20 calls.
"""

from harness.case import CONTROL, main, shell
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program
from harness.programs import site

# About four connections in five break.
CONNECTIONS = 3 if CONTROL else 15
PROGRAM = """package main

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"gridlog/pb"
)

const streams, calls = 128, 1500

func main() {
	each, _ := strconv.Atoi(os.Args[2])
	conn, _ := grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()))
	results := make(chan string)
	var opened []pb.Calls_ShareClient
	for range streams {
		stream, err := pb.NewCallsClient(conn).Share(context.Background())
		if err == nil {
			_, err = stream.Recv()
		}
		if err != nil {
			fmt.Println(err)
			return
		}
		opened = append(opened, stream)
	}
	for _, stream := range opened {
		go func() { results <- share(stream, each) }()
	}
	for range streams {
		if result := <-results; result != "" {
			fmt.Println(result)
			return
		}
	}
	fmt.Println("ok")
}

func share(stream pb.Calls_ShareClient, each int) string {
	request, _ := proto.Marshal(&pb.StatRequest{Path: "/v"})
	go func() {
		for id := uint64(0); id < calls; {
			message := &pb.Requests{}
			for range each {
				message.Calls, id = append(message.Calls, &pb.Call{Id: id, Method: "Stat", Request: request}), id+1
			}
			if stream.Send(message) != nil {
				return
			}
		}
	}()
	for answered := 0; answered < calls; {
		message, err := stream.Recv()
		if err != nil {
			return err.Error()
		}
		answered += len(message.Outcomes)
	}
	return ""
}
"""


def scenario():
    program = go_program(site.root, PROGRAM)
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.run("mkdir", "/v")
        gateway = cluster.gateway()[0]
        for number in range(1, CONNECTIONS + 1):
            if (said := shell(program, gateway, "20" if CONTROL else "1").strip()) != "ok":
                return True, f"connection {number} broke: {said}"
        return False, f"none of {CONNECTIONS} connections broke"


main(scenario)
