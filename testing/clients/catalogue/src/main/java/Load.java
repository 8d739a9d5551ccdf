import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.http.HttpHost;
import org.opensearch.action.bulk.BulkProcessor;
import org.opensearch.action.bulk.BulkRequest;
import org.opensearch.action.bulk.BulkResponse;
import org.opensearch.action.index.IndexRequest;
import org.opensearch.client.RequestOptions;
import org.opensearch.client.RestClient;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.common.xcontent.XContentType;

/** Loads a file with the BulkProcessor of Java's high-level client. */
public class Load implements BulkProcessor.Listener {
    public static void main(String[] arguments) throws Exception {
        try (var client = new RestHighLevelClient(RestClient.builder(HttpHost.create(arguments[0])))) {
            var processor = BulkProcessor
                    .builder((bulk, listener) -> client.bulkAsync(bulk, RequestOptions.DEFAULT, listener), new Load())
                    .build();
            var json = new ObjectMapper();
            for (var text : Files.readAllLines(Path.of(arguments[2]))) {
                var line = json.readTree(text);
                var request = new IndexRequest(arguments[1]).id(line.get("_id").asText());
                processor.add(request.source(line.get("_source").toString(), XContentType.JSON));
            }
            processor.awaitClose(10, TimeUnit.MINUTES);
        }
    }

    @Override
    public void beforeBulk(long number, BulkRequest request) {}

    @Override
    public void afterBulk(long number, BulkRequest request, BulkResponse response) {}

    @Override
    public void afterBulk(long number, BulkRequest request, Throwable failure) {
        failure.printStackTrace();
    }
}
