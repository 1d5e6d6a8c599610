package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

func Example() {
	ctx, now := context.Background(), time.Now()
	c, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:8086"}})
	if err != nil {
		log.Fatal(err)
	}

	result, err := c.Write(ctx, []client.Point{
		{Meter: "north/f12/m00345", Time: now, Values: []client.Value{{Field: "voltage", Value: 230.1}}},
	})
	if err != nil || len(result.Refused) > 0 {
		log.Fatal(result.Refused, err)
	}

	rows, err := c.Readings(ctx, client.Query{Prefix: "north/", From: now.Add(-time.Hour), To: now.Add(time.Second)})
	if err != nil {
		log.Fatal(err)
	}
	for rows.Next() {
		row := rows.Row()
		fmt.Println(row.Meter, row.Time, row.Fields[0].Name, row.Fields[0].Mean())
	}
	if err := rows.Err(); err != nil {
		log.Fatal(err)
	}
}
