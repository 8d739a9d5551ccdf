import java.io.IOError;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.opensearch.common.logging.LogConfigurator;
import org.opensearch.common.settings.Settings;
import org.opensearch.env.Environment;
import org.opensearch.node.InternalSettingsPreparer;
import org.opensearch.node.Node;

/** Runs OpenSearch 2.19 with the plugins for k-NN and hybrid search. Argument: its config folder. */
public final class PeerNode extends Node {
    private PeerNode(Environment env) {
        super(env, List.<Class<? extends org.opensearch.plugins.Plugin>>of(
            org.opensearch.transport.Netty4Plugin.class,
            org.opensearch.analysis.common.CommonAnalysisPlugin.class,
            org.opensearch.index.reindex.ReindexPlugin.class,
            org.opensearch.knn.plugin.KNNPlugin.class,
            org.opensearch.neuralsearch.plugin.NeuralSearch.class,
            org.opensearch.painless.PainlessPlugin.class), true);
    }

    public static void main(String[] args) {
        // As in the distribution, a fatal error ends the process rather than one thread.
        Thread.setDefaultUncaughtExceptionHandler((thread, e) -> {
            try {
                e.printStackTrace();
            } finally {
                if (e instanceof VirtualMachineError || e instanceof IOError || e instanceof LinkageError) {
                    Runtime.getRuntime().halt(1);
                }
            }
        });
        try {
            Settings home = Settings.builder().put("path.home", System.getProperty("opensearch.path.home")).build();
            Environment env = InternalSettingsPreparer.prepareEnvironment(home, Map.of(), Path.of(args[0]), () -> "node");
            LogConfigurator.registerErrorListener();
            LogConfigurator.setNodeName(NODE_NAME_SETTING.get(env.settings()));
            LogConfigurator.configure(env);
            Node node = new PeerNode(env);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                try {
                    node.close();
                    node.awaitClose(10, TimeUnit.SECONDS);
                } catch (Exception e) {
                    e.printStackTrace();
                }
            }));
            node.start();
            new CountDownLatch(1).await(); // the node's own threads are daemons
        } catch (Throwable e) {
            e.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
    }
}
