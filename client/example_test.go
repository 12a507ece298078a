package client_test

import (
	"context"
	"fmt"
	"log"

	"lumen.example/lumen.git/client"
)

func ExampleDiscovery() {
	discovery, err := client.NewDiscovery("")
	if err != nil {
		log.Fatal(err)
	}
	answer, err := discovery.LookUp(context.Background(), "orders-db", 3)
	if err != nil {
		log.Fatal(err)
	}
	for _, instance := range answer.Instances {
		fmt.Println(instance.GetEndpoint())
	}
	for answer, err := range discovery.Watch(context.Background(), "orders-db", client.AllInstances) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(answer.ReadyCount, "instances are ready")
	}
}
