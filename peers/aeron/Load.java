import io.aeron.cluster.client.AeronCluster;
import io.aeron.driver.MediaDriver;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;

/** An open loop on an echo cluster. A message's latency runs from when it was due. Arguments: SECONDS RATE... */
public class Load {
    static final long SECOND_NS = 1_000_000_000L;
    static final Histogram latencies = new Histogram(3);

    public static void main(String[] args) {
        try (var driver = MediaDriver.launchEmbedded();
             var cluster = AeronCluster.connect(new AeronCluster.Context()
                 .aeronDirectoryName(driver.aeronDirectoryName())
                 .messageTimeoutNs(60 * SECOND_NS)
                 .ingressChannel("aeron:udp")
                 .ingressEndpoints("0=127.0.0.1:9002,1=127.0.0.1:9102,2=127.0.0.1:9202")
                 .egressChannel("aeron:udp?endpoint=127.0.0.1:0")
                 .egressListener((session, time, echo, offset, length, header) ->
                     latencies.recordValue(System.nanoTime() - echo.getLong(offset))))) {
            // The first seconds let the compiler warm up.
            offer(cluster, 3, Long.parseLong(args[1]));
            for (int i = 1; i < args.length; i++) {
                double rate = offer(cluster, Long.parseLong(args[0]), Long.parseLong(args[i]));
                System.out.printf("system=aeron offered=%s ops_per_s=%.0f p50_ms=%.1f p99_ms=%.1f%n", args[i], rate,
                    latencies.getValueAtPercentile(50) / 1e6, latencies.getValueAtPercentile(99) / 1e6);
            }
        }
    }

    /** Returns the answers a second, once every message has had its answer. */
    static double offer(AeronCluster cluster, long seconds, long rate) {
        var message = new UnsafeBuffer(new byte[64]);
        long total = seconds * rate, sent = 0, start = System.nanoTime();
        latencies.reset();
        while (latencies.getTotalCount() < total) {
            if (System.nanoTime() - start > (seconds + 120) * SECOND_NS) throw new IllegalStateException("answers are missing");
            message.putLong(0, start + sent * SECOND_NS / rate);
            boolean isDue = sent < total && message.getLong(0) <= System.nanoTime();
            if (isDue && cluster.offer(message, 0, message.capacity()) > 0) sent++;
            cluster.pollEgress();
        }
        return (double) total * SECOND_NS / (System.nanoTime() - start);
    }
}
