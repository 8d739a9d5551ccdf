import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import org.apache.hc.core5.http.HttpHost;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch.generic.OpenSearchGenericClient;
import org.opensearch.client.opensearch.generic.Requests;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5Options;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/**
 * Carries min_epoch and Idempotency-Key with OpenSearch's Java client. Give it gateways' URLs, with commas.
 *
 * <p>The client's typed responses drop the fields that they do not know, so this uses its generic requests.
 */
public class Session {
    private final OpenSearchGenericClient client;
    /** The highest that this user has seen. */
    private long epoch = 0;

    Session(OpenSearchClient client) {
        this.client = client.generic();
    }

    JsonNode add(String index, String document, String key) throws IOException {
        // The client's own retries repeat the header, so they cannot add the document twice.
        // It goes in the options, as this transport drops the headers of a generic request.
        var options = ApacheHttpClient5Options.DEFAULT.toBuilder().addHeader("Idempotency-Key", key).build();
        var request = Requests.builder().endpoint("/" + index + "/_doc").json(document);
        return send(client.withTransportOptions(options), request, "_epoch");
    }

    JsonNode search(String index, String search) throws IOException {
        var query = Map.of("min_epoch", Long.toString(epoch));
        return send(client, Requests.builder().endpoint("/" + index + "/_search").query(query).json(search), "epoch");
    }

    private JsonNode send(OpenSearchGenericClient via, Requests.JsonBodyBuilder request, String epochField)
            throws IOException {
        var checking = via.withClientOptions(OpenSearchGenericClient.ClientOptions.throwOnHttpErrors());
        try (var response = checking.execute(request.method("POST").build())) {
            var body = new ObjectMapper().readTree(response.getBody().orElseThrow().body());
            epoch = Math.max(epoch, body.get(epochField).asLong());
            return body;
        }
    }

    public static void main(String[] args) throws IOException {
        var hosts = Arrays.stream(args[0].split(",")).map(url -> HttpHost.create(URI.create(url)));
        try (var transport = ApacheHttpClient5TransportBuilder.builder(hosts.toArray(HttpHost[]::new)).build()) {
            var session = new Session(new OpenSearchClient(transport));
            var key = UUID.randomUUID().toString();
            var first = session.add("example", "{\"title\": \"Oak table\"}", key);
            var again = session.add("example", "{\"title\": \"Oak table\"}", key); // As if the first answer had been lost.
            assert again.get("_id").equals(first.get("_id"));

            var answer = session.search("example", "{\"query\": {\"ids\": {\"values\": [" + first.get("_id") + "]}}}");
            assert answer.at("/hits/total/value").asInt() == 1;
            System.out.printf("written once, in epoch %s; found at epoch %s, stale: %s%n",
                    first.get("_epoch"), answer.get("epoch"), answer.get("stale"));
        }
    }
}
