import java.io.IOException;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import org.apache.hadoop.crypto.CryptoProtocolVersion;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.*;
import org.apache.hadoop.hdfs.protocol.*;
import org.apache.hadoop.io.EnumSetWritable;
import org.apache.hadoop.security.UserGroupInformation;

/** A closed loop of 23% writes and 77% reads on a NameNode. Arguments: SECONDS DEPTH... See run.sh. */
public class Load {
    static final int FILES = Integer.getInteger("files"), FILES_PER_DIRECTORY = 25, CONNECTIONS = 64;
    static final long WARMUP_NS = 3_000_000_000L;
    static final FsPermission MODE = FsPermission.getFileDefault();
    static final List<ClientProtocol> connections = new ArrayList<>();
    /** The cumulative Zipf weights of the files. */
    static final double[] weights = new double[FILES];

    public static void main(String[] args) throws Exception {
        Arrays.setAll(weights, rank -> Math.pow(rank + 1, -0.99));
        Arrays.parallelPrefix(weights, Double::sum);
        var settings = new HdfsConfiguration();
        var address = DFSUtilClient.getNNAddress(FileSystem.getDefaultUri(settings));
        for (int i = 0; i < CONNECTIONS; i++) {
            // Hadoop shares one connection among all the proxies of a user.
            var user = UserGroupInformation.createRemoteUser("user" + i);
            connections.add(NameNodeProxies.createNonHAProxy(settings, address, ClientProtocol.class, user, false).getProxy());
        }
        inParallel(256, worker -> {
            for (int rank = worker.index; rank < FILES; rank += 256) worker.create(path(rank));
        });
        for (int i = 1; i < args.length; i++) measure(Integer.parseInt(args[0]), Integer.parseInt(args[i]));
    }

    /** The multiplier scatters the popular files over the directories. */
    static String path(int rank) {
        long file = rank * 7919L % FILES, directory = file / FILES_PER_DIRECTORY;
        return "/v" + directory % 20 + "/p" + directory / 20 % 20 + "/d" + directory + "/f" + file;
    }

    static void measure(int seconds, int depth) throws Exception {
        long start = System.nanoTime() + WARMUP_NS, end = start + seconds * 1_000_000_000L;
        long[] times = inParallel(depth, worker -> {
            worker.start = start;
            worker.end = end;
            while (System.nanoTime() < end) worker.step();
        }).stream().flatMapToLong(worker -> worker.times.build()).sorted().toArray();
        System.out.printf("system=hdfs outstanding=%d ops_per_s=%d p50_ms=%.1f p99_ms=%.1f%n", depth,
            times.length / seconds, times[times.length / 2] / 1e6, times[(int) (times.length * 0.99)] / 1e6);
    }

    interface Job { void run(Worker worker) throws IOException; }
    interface Call<T> { T run() throws IOException; }

    static List<Worker> inParallel(int count, Job job) throws Exception {
        var workers = IntStream.range(0, count).mapToObj(Worker::new).toList();
        var threads = Executors.newFixedThreadPool(count);
        var tasks = workers.stream().map(worker -> threads.submit(() -> { job.run(worker); return null; })).toList();
        threads.shutdown();
        for (var task : tasks) task.get();
        return workers;
    }

    /** One thread, with one request outstanding. It renames and deletes only the files that it made. */
    static class Worker {
        final int index;
        final ClientProtocol node;
        final String name = UUID.randomUUID().toString().substring(24);
        final SplittableRandom random = new SplittableRandom();
        final Deque<String> made = new ArrayDeque<>();
        final LongStream.Builder times = LongStream.builder();
        long start, end, names;

        Worker(int index) {
            this.index = index;
            node = connections.get(index % CONNECTIONS);
        }

        /** A create is two calls, and both count. The second stands for most of the main job's leases. */
        void step() throws IOException {
            int found = Arrays.binarySearch(weights, random.nextDouble(weights[FILES - 1]));
            String file = path(found < 0 ? -found - 1 : found), directory = file.substring(0, file.lastIndexOf('/'));
            double draw = random.nextDouble(94);
            if (draw < 72) {
                timed(() -> Objects.requireNonNull(node.getFileInfo(file)));
            } else if (draw < 77) {
                timed(() -> Objects.requireNonNull(node.getListing(directory, HdfsFileStatus.EMPTY_NAME, false)));
            } else if (draw < 80) {
                timed(() -> { node.setTimes(file, System.currentTimeMillis(), -1); return null; });
            } else if (draw < 86 || made.isEmpty()) {
                create(newPath(directory));
            } else if (draw < 91) {
                if (!timed(() -> node.delete(made.remove(), false))) throw new IOException("a file is missing");
            } else {
                timed(() -> { node.rename2(made.remove(), newPath(directory)); return null; });
            }
        }

        String newPath(String directory) {
            made.add(directory + "/" + name + names++);
            return made.getLast();
        }

        void create(String path) throws IOException {
            var flags = new EnumSetWritable<>(EnumSet.of(CreateFlag.CREATE));
            var status = timed(() -> node.create(path, MODE, name, flags, true, (short) 1, 128 << 20,
                CryptoProtocolVersion.supported(), null, null));
            timed(() -> node.complete(path, name, null, status.getFileId()));
        }

        <T> T timed(Call<T> call) throws IOException {
            long sent = System.nanoTime();
            T result = call.run();
            long now = System.nanoTime();
            if (start <= now && now < end) times.add(now - sent);
            return result;
        }
    }
}
