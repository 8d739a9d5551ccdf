// Loads a file with the Go client's BulkIndexer.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"log"
	"os"

	"github.com/opensearch-project/opensearch-go/v4"
	"github.com/opensearch-project/opensearch-go/v4/opensearchapi"
	"github.com/opensearch-project/opensearch-go/v4/opensearchutil"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	client, err := opensearchapi.NewClient(opensearchapi.Config{Client: opensearch.Config{Addresses: os.Args[1:2]}})
	check(err)
	indexer, err := opensearchutil.NewBulkIndexer(opensearchutil.BulkIndexerConfig{Client: client, Index: os.Args[2]})
	check(err)
	file, err := os.Open(os.Args[3])
	check(err)
	for lines := json.NewDecoder(file); lines.More(); {
		var line struct {
			ID     string          `json:"_id"`
			Source json.RawMessage `json:"_source"`
		}
		check(lines.Decode(&line))
		item := opensearchutil.BulkIndexerItem{Action: "index", DocumentID: line.ID, Body: bytes.NewReader(line.Source)}
		check(indexer.Add(context.Background(), item))
	}
	check(indexer.Close(context.Background()))
	log.Printf("%+v", indexer.Stats())
}
