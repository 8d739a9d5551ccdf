//! Closed by default: real processes, and those who try to get in without the right key or certificate.

mod leaks;

use crate::harness::{Client, Cluster, Ports, epochal, stdout, wait_until};
use base64::prelude::{BASE64_STANDARD, Engine};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

const HOSTS: [&str; 3] = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];
/// Of a node that supports every version.
const HELLO: &[u8; 12] = b"EPOCHRPC\xff\xff\0\0";

/// What `epochal secrets` makes.
struct Secrets(TempDir);

impl Secrets {
    fn new() -> Secrets {
        let secrets = Secrets(TempDir::new().unwrap());
        secrets.issue(&HOSTS.join(","));
        secrets
    }

    fn issue(&self, hosts: &str) -> String {
        stdout(epochal().args(["secrets", "--hosts", hosts, "--dir"]).arg(self.0.path()).output().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn host(&self, host: &str) -> String {
        self.path("hosts").join(host).display().to_string()
    }

    fn key(&self, right: &str) -> String {
        fs::read_to_string(self.path(&format!("keys/{right}.key"))).unwrap().trim().into()
    }

    /// The binary, with the key for one right. Its nodes log all that they can.
    fn epochal(&self, right: &str) -> Command {
        let mut command = epochal();
        command.env("EPOCHAL_CA", self.path("ca.pem")).env("EPOCHAL_KEY_FILE", self.path(&format!("keys/{right}.key")));
        command.env("RUST_LOG", "trace,raft=info,epochal_consensus=info");
        command
    }

    fn run(&self, right: &str, cluster: &Cluster, arguments: &[&str]) -> Output {
        self.epochal(right).args(arguments).arg("--dir").arg(cluster.dir.path()).output().unwrap()
    }

    fn cluster(&self) -> Cluster {
        self.cluster_with(&[])
    }

    fn cluster_with(&self, flags: &[&str]) -> Cluster {
        let cluster = Cluster::unstarted();
        let port = cluster.ports.first.to_string();
        let secrets = self.host(HOSTS[0]);
        stdout(self.run(
            "admin",
            &cluster,
            &[&["cluster", "up", "--port", &port, "--secrets", &secrets], flags].concat(),
        ));
        cluster
    }

    /// A client that trusts the cluster, and has no key.
    fn stranger(&self, cluster: &Cluster) -> Client {
        Client::trusting(cluster.nodes()[0].url.as_ref().unwrap(), &self.path("ca.pem"))
    }

    fn client(&self, cluster: &Cluster, right: &str) -> Client {
        with_password(&self.stranger(cluster), &self.key(right))
    }
}

fn with_password(client: &Client, key: &str) -> Client {
    client.with_header("Authorization", &format!("Basic {}", BASE64_STANDARD.encode(format!("anyone:{key}"))))
}

#[track_caller]
fn complaint(output: Output) -> String {
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

/// A process that ends with the test.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn beyond_loopback_it_takes_secrets_or_the_flag() {
    let ports = Ports::claim();
    let dir = TempDir::new().unwrap();
    let run = |line: &str| {
        let mut command = epochal();
        command.args(line.replace("PORT", &ports.first.to_string()).split(' ')).arg("--dir").arg(dir.path());
        command
    };
    for line in [
        "serve --host 0.0.0.0 --port PORT",
        "node --name a --zone a --roles terms --seeds one:1 --listen 0.0.0.0:PORT --advertise 127.0.0.1:PORT",
        "node --name a --zone a --roles gateway --seeds one:1 --listen 127.0.0.1:PORT --http [::]:PORT",
        "cluster up --port PORT --machines 0.0.0.0,b,c --machine 0.0.0.0",
    ] {
        let complaint = complaint(run(line).output().unwrap());
        assert!(complaint.contains("--secrets") && complaint.contains("--insecure"), "{line}: {complaint}");
    }
    let _server = Running(run("serve --host 0.0.0.0 --port PORT --insecure").spawn().unwrap());
    let client = Client::new(&format!("http://127.0.0.2:{}", ports.first));
    wait_until("it answers", || client.try_send("GET", "/", "").is_ok_and(|reply| reply.status == 200));
}

#[test]
fn a_request_needs_a_key_with_its_right_and_no_key_is_ever_written_down() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let [reader, writer, admin] = ["read", "write", "admin"].map(|right| secrets.client(&cluster, right));
    let stranger = secrets.stranger(&cluster);
    let foreign_key = Secrets::new().key("admin");
    admin.put("/shop", json!({})).ok();
    writer.put("/shop/_doc/1", json!({"title": "oak"})).ok();

    for client in [stranger.clone(), with_password(&stranger, &foreign_key), with_password(&stranger, "")] {
        for (method, path) in [("GET", "/"), ("GET", "/shop/_doc/1"), ("GET", "/metrics"), ("GET", "/_none")] {
            let reply = client.send(method, path, "");
            assert_eq!(reply.header("WWW-Authenticate"), Some(r#"Basic realm="Epochal""#));
            assert_eq!(reply.expect(401)["error"]["type"], "security_exception");
        }
        client.put("/shop/_doc/1", json!({"title": "pine"})).expect(401);
        client.delete("/shop").expect(401);
    }
    stranger.get("/_epochal/ready").ok();
    stranger.send("GET", "/_epochal/ready", "a body").expect(401);
    reader.put("/shop/_doc/1", json!({"title": "pine"})).expect(403);
    reader.post_lines("/shop/_bulk", [json!({"delete": {"_id": "1"}})]).expect(403);
    writer.delete("/shop").expect(403);
    writer.delete("/_epochal/nodes/a1").expect(403);
    admin.with_header("Sec-Fetch-Site", "cross-site").post("/shop/_doc/1", json!({"title": "pine"})).expect(403);
    let plain = with_password(&Client::new(&stranger.url.replace("https", "http")), &secrets.key("admin"));
    assert!(plain.try_send("DELETE", "/shop", "").is_err());

    let bearer = stranger.with_header("Authorization", &format!("Bearer {}", secrets.key("read")));
    assert_eq!(bearer.get("/shop/_doc/1").ok()["_source"], json!({"title": "oak"}));

    let mut written = vec![secrets.issue("another").into_bytes(), admin.get("/metrics").text.into_bytes()];
    for pid in cluster.nodes().iter().flat_map(|node| node.pid) {
        written.extend(["cmdline", "environ"].map(|part| fs::read(format!("/proc/{pid}/{part}")).unwrap()));
    }
    stdout(cluster.run(&["cluster", "down"]));
    let files = [files_under(cluster.dir.path()), files_under(&secrets.path("hosts"))].concat();
    written.extend(files.iter().map(|file| fs::read(file).unwrap()));
    for key in ["read", "write", "admin"].map(|right| secrets.key(right)).into_iter().chain([foreign_key]) {
        for form in [BASE64_STANDARD.encode(format!("anyone:{key}")), key] {
            assert!(written.iter().all(|bytes| memchr::memmem::find(bytes, form.as_bytes()).is_none()));
        }
    }
    assert!(files_under(secrets.0.path()).iter().all(|file| file.metadata().unwrap().permissions().mode() & 0o77 == 0));
}

#[test]
fn an_idempotency_key_with_another_body_is_refused_under_any_api_key_of_its_application() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let keyed = |right, key| secrets.client(&cluster, right).with_header("Idempotency-Key", key);
    keyed("write", "k").post("/orders/_doc", json!({"item": "oak"})).ok();
    for right in ["write", "admin"] {
        keyed(right, "k").post("/orders/_doc", json!({"item": "pine"})).expect(422);
    }
    keyed("admin", "k").send("DELETE", "/orders", "").expect(422);
    keyed("admin", "change").put("/invoices", json!({})).ok();
    keyed("write", "change").post("/orders/_doc", json!({"item": "pine"})).expect(422);
    assert_eq!(secrets.client(&cluster, "read").get("/orders/_count").ok()["count"], 1);
}

#[test]
fn no_application_can_take_the_idempotency_key_of_another_and_each_may_replace_its_api_key() {
    let secrets = Secrets::new();
    let issue = |names| {
        epochal()
            .args(["secrets", "--hosts", HOSTS[0], "--applications", names, "--dir"])
            .arg(secrets.0.path())
            .output()
            .unwrap()
    };
    assert!(complaint(issue("../shop")).contains("cannot name an application"));
    stdout(issue("shop,feed"));
    let file = |name| secrets.path(&format!("applications/{name}.key"));
    fs::rename(file("shop/write"), file("shop/write-old")).unwrap();
    stdout(issue("shop"));
    let cluster = secrets.cluster();
    let client = |name| with_password(&secrets.stranger(&cluster), fs::read_to_string(file(name)).unwrap().trim());
    let [old, new, feed] = ["shop/write-old", "shop/write", "feed/write"].map(client);
    let common = secrets.client(&cluster, "write");

    let order =
        |client: &Client, item| client.with_header("Idempotency-Key", "k").post("/orders/_doc", json!({"item": item}));
    order(&common, "pine").expect(201);
    let (of_feed, of_shop) = (order(&feed, "oak").expect(201), order(&old, "oak").expect(201));
    assert_eq!((order(&feed, "oak").ok(), order(&new, "oak").ok()), (of_feed, of_shop));
    order(&new, "pine").expect(422);

    let purge = |client: &Client| {
        client.with_header("Idempotency-Key", "purge").send("POST", "/orders/_delete_by_query?q=*", "").ok()
    };
    let first = purge(&old);
    common.put("/orders/_doc/later", json!({})).ok();
    assert_eq!((&first["deleted"], &purge(&new)), (&json!(3), &first));
    assert_eq!(purge(&feed)["deleted"], 1);
}

#[test]
fn a_retry_under_another_api_key_is_applied_once() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let order =
        |right| secrets.client(&cluster, right).with_header("Idempotency-Key", "k").post("/orders/_doc", json!({}));
    assert_eq!(order("write").ok(), order("admin").ok());

    let purge = |right| {
        let keyed = secrets.client(&cluster, right).with_header("Idempotency-Key", "purge");
        keyed.send("POST", "/orders/_delete_by_query?q=*", "").ok()
    };
    let (first, writer) = (purge("write"), secrets.client(&cluster, "write"));
    writer.put("/orders/_doc/later", json!({})).ok();
    assert_eq!((&first["deleted"], &purge("admin")), (&json!(1), &first));
    writer.get("/orders/_doc/later").ok();
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}

#[test]
fn only_a_node_with_the_clusters_certificate_gets_in() {
    let secrets = Secrets::new();
    let foreign = Secrets::new();
    let cluster = secrets.cluster();
    let seeds: Vec<String> = (3..6).map(|place| format!("127.0.0.1:{}", cluster.ports.first + place)).collect();

    // These callers trust the cluster, so the refusal is the node's and not their own.
    assert!(is_greeted(&seeds[0], &secrets, Some(&secrets)));
    assert!(!is_greeted(&seeds[0], &secrets, Some(&foreign)));
    assert!(!is_greeted(&seeds[0], &secrets, None));
    assert!(!answers_hello(connect(&seeds[0])));

    // So does this one's node, which accepts both authorities.
    let both = [&foreign, &secrets].map(|secrets| fs::read(secrets.path("ca.pem")).unwrap()).concat();
    fs::write(Path::new(&foreign.host(HOSTS[1])).join("ca.pem"), both).unwrap();
    let dir = TempDir::new().unwrap();
    let join = |name: &str, place: u16, secrets: &str| {
        let mut command = epochal();
        command.args(["node", "--zone", "a", "--roles", "terms", "--threads", "1", "--name", name]);
        command.args(["--seeds", &seeds.join(","), "--secrets", secrets, "--dir"]).arg(dir.path().join(name));
        command.arg(format!("--listen={}:{}", HOSTS[1], cluster.ports.first + place));
        command
    };
    let log = dir.path().join("log");
    let _intruder =
        Running(join("intruder", 10, &foreign.host(HOSTS[1])).stderr(File::create(&log).unwrap()).spawn().unwrap());
    wait_until("the intruder is refused", || fs::read_to_string(&log).unwrap().contains("received fatal alert"));
    assert!(complaint(join("misnamed", 11, &secrets.host(HOSTS[2])).output().unwrap()).contains("would refuse this"));

    // A certificate that is issued later is as good as the first ones.
    secrets.issue(HOSTS[1]);
    let _friend = Running(join("friend", 12, &secrets.host(HOSTS[1])).spawn().unwrap());
    let reader = secrets.client(&cluster, "read");
    wait_until("the friend has joined", || reader.get("/_epochal/status").text.contains("friend"));
    assert!(!reader.get("/_epochal/status").text.contains("intruder"));
}

/// To a node, that is the same as a clock which is behind the one that they were issued by.
#[test]
fn nodes_start_and_meet_with_certificates_from_the_future() {
    let secrets = Secrets::new();
    let read = |name| fs::read_to_string(secrets.path(name)).unwrap();
    let mut authority = rcgen::CertificateParams::default();
    authority.distinguished_name.push(rcgen::DnType::CommonName, "Epochal cluster authority");
    let authority = rcgen::Issuer::new(authority, rcgen::KeyPair::from_pem(&read("authority.key")).unwrap());
    let dir = TempDir::new().unwrap();
    let ports = Ports::claim();
    let address = |node: usize| format!("{}:{}", HOSTS[node], ports.first + node as u16);
    let seeds = Vec::from_iter((0..3).map(address)).join(",");
    let issue = |node: usize, years: std::ops::Range<i32>| {
        let mut params = rcgen::CertificateParams::new([HOSTS[node].into()]).unwrap();
        params.not_before = rcgen::date_time_ymd(years.start, 1, 1);
        params.not_after = rcgen::date_time_ymd(years.end, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        let folder = PathBuf::from(secrets.host(HOSTS[node]));
        fs::write(folder.join("node.pem"), params.signed_by(&key, &authority).unwrap().pem()).unwrap();
        fs::write(folder.join("node.key"), key.serialize_pem()).unwrap();
    };
    let command = |node: usize| {
        let name = ["a", "b", "c"][node];
        let mut command = epochal();
        command.args(["node", "--zone", name, "--name", name, "--threads", "1", "--seeds", &seeds]);
        command.args(["--roles", "coordinator,documents,terms", "--found", "3", "--listen", &address(node)]);
        command.args(["--secrets", &secrets.host(HOSTS[node]), "--dir"]).arg(dir.path().join(name));
        command
    };
    issue(0, 2000..2001);
    assert!(complaint(command(0).output().unwrap()).contains("expired"));

    let log = |node: usize| dir.path().join(format!("{node}.log"));
    let mut running = [0, 1, 2].map(|node| {
        let year = 2200 + 20 * node as i32;
        issue(node, year..year + 10);
        Running(command(node).stderr(File::create(log(node)).unwrap()).spawn().unwrap())
    });
    for (node, Running(process)) in running.iter_mut().enumerate() {
        wait_until("it has registered", || {
            let log = fs::read_to_string(log(node)).unwrap();
            assert!(process.try_wait().unwrap().is_none(), "{log}");
            log.contains("registered")
        });
    }
}

fn connect(address: &str) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    stream
}

fn is_greeted(address: &str, trusted: &Secrets, shown: Option<&Secrets>) -> bool {
    answers_hello(connect_with_tls(address, trusted, shown))
}

fn connect_with_tls(address: &str, trusted: &Secrets, shown: Option<&Secrets>) -> impl Read + Write + use<> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(trusted.path("ca.pem")).unwrap()).unwrap();
    let config = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let config = match shown.map(|secrets| PathBuf::from(secrets.host(HOSTS[0]))) {
        None => config.with_no_client_auth(),
        Some(dir) => {
            let certificate = CertificateDer::from_pem_file(dir.join("node.pem")).unwrap();
            let key = PrivateKeyDer::from_pem_file(dir.join("node.key")).unwrap();
            config.with_client_auth_cert(vec![certificate], key).unwrap()
        }
    };
    let session = rustls::ClientConnection::new(Arc::new(config), HOSTS[0].try_into().unwrap()).unwrap();
    rustls::StreamOwned::new(session, connect(address))
}

fn answers_hello(mut stream: impl Read + Write) -> bool {
    let mut answer = [0; 8];
    stream.write_all(HELLO).and_then(|()| stream.read_exact(&mut answer)).is_ok() && HELLO.starts_with(&answer)
}

#[test]
fn floods_garbage_and_slow_handshakes_keep_nobody_out() {
    const FLOOD: usize = 1500;
    let maximum = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    let limit = rustix::process::Rlimit { current: maximum, maximum };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let pid = cluster.nodes()[0].pid.unwrap();
    let admin = secrets.client(&cluster, "admin");
    admin.put("/shop", json!({})).ok();

    let ports = [0, 3].map(|place| format!("127.0.0.1:{}", cluster.ports.first + place));
    let mut random = fastrand::Rng::with_seed(1);
    let mut strangers = Vec::new();
    for address in &ports {
        for _ in 0..200 {
            let mut garbage = vec![0x16, 3, 3, 0, 200];
            garbage.extend((0..200).map(|_| random.u8(..)));
            let _ = connect(address).write_all(&garbage[random.usize(..2)..]);
        }
        // Each begins a handshake, and never finishes its first record.
        for mut stream in (0..FLOOD).map(|_| connect(address)) {
            let _ = stream.write_all(&[0x16, 3, 3, 0x3f, 0, 1]);
            strangers.push(stream);
        }
    }
    assert!(is_greeted(&ports[1], &secrets, Some(&secrets)));
    secrets.client(&cluster, "write").put("/shop/_doc/1", json!({"title": "oak"})).ok();
    assert!(fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() < 2 * 1024 + 300);

    for mut stranger in strangers {
        let ended = stranger.read_to_end(&mut Vec::new());
        assert!(ended.is_ok() || ended.is_err_and(|error| error.kind() == ErrorKind::ConnectionReset));
    }
    assert_eq!(admin.get("/shop/_count").ok()["count"], 1);
    let log = fs::read_to_string(cluster.dir.path().join("logs/a1.log")).unwrap();
    assert!((1..20).contains(&log.matches("refused a caller").count()));
}

/// Begins a reader's search that may take an hour, on a connection of its own.
fn begin_search(secrets: &Secrets, cluster: &Cluster, parameters: &str, rest: &str) -> impl Read + Write + use<> {
    let mut stream = connect_with_tls(&format!("127.0.0.1:{}", cluster.ports.first), secrets, None);
    let head = format!("POST /shop/_search?timeout=1h{parameters} HTTP/1.1\r\n");
    // It may be refused before it has all been sent.
    let _ = stream.write_all(format!("{head}Authorization: Bearer {}\r\n{rest}", secrets.key("read")).as_bytes());
    stream
}

#[test]
fn one_key_cannot_take_all_the_connections() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster_with(&["--memory", "768M"]);
    secrets.client(&cluster, "admin").put("/shop", json!({})).ok();

    // More than the node has connections for.
    let parked: Vec<_> = (0..600).map(|_| begin_search(&secrets, &cluster, "&min_epoch=999999999", "\r\n")).collect();
    let search = || secrets.client(&cluster, "read").get("/shop/_search");
    wait_until("the reader has its whole share", || search().status == 429);

    secrets.stranger(&cluster).get("/_epochal/live").ok();
    let written = secrets.client(&cluster, "write").put("/shop/_doc/1", json!({"title": "oak"}));
    assert_eq!((written.status, written.header("Connection")), (201, None));
    secrets.client(&cluster, "read").get("/metrics").ok();
    stdout(secrets.run("read", &cluster, &["status"]));
    let files = TempDir::new().unwrap();
    stdout(secrets.run("admin", &cluster, &["backup", &files.path().join("backup").display().to_string()]));

    drop(parked);
    wait_until("the reader's share is free again", || search().status == 200);
}

#[test]
fn one_key_cannot_take_all_the_memory_for_bodies() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster_with(&["--memory", "768M"]);
    let [reader, writer, admin] = ["read", "write", "admin"].map(|right| secrets.client(&cluster, right));
    admin.put("/shop", json!({})).ok();

    // They would fill the node's 16 MB twice over, and each lacks its last byte.
    let unfinished = format!("Content-Length: 500001\r\n\r\n{}", " ".repeat(500_000));
    let mut uploads: Vec<_> = (0..64).map(|_| begin_search(&secrets, &cluster, "", &unfinished)).collect();
    let padded = format!("{{{}}}", " ".repeat(700_000));
    wait_until("the reader has its whole share", || {
        uploads.push(begin_search(&secrets, &cluster, "", &unfinished));
        reader.send("POST", "/shop/_search", &padded).status == 429
    });
    writer.send("PUT", "/shop/_doc/1", &padded).expect(201);
    reader.post("/shop/_search", json!({"size": 0})).ok();
}

#[test]
fn the_commands_work_on_a_closed_cluster_over_several_machines() {
    let secrets = Secrets::new();
    let foreign = Secrets::new();
    let files = TempDir::new().unwrap();
    let machines = HOSTS.map(|_| Cluster::unstarted());
    let port = machines[0].ports.first.to_string();
    let all = HOSTS.join(",");
    std::thread::scope(|scope| {
        for (machine, host) in machines.iter().zip(HOSTS) {
            let secrets = &secrets;
            let port = &port;
            let all = &all;
            scope.spawn(move || {
                let folder = secrets.host(host);
                let up = ["cluster", "up", "--port", port, "--machines", all, "--machine", host, "--secrets", &folder];
                assert!(stdout(secrets.run("admin", machine, &up)).starts_with("https://"));
            });
        }
    });
    let cluster = &machines[0];
    let admin = secrets.client(&machines[0], "admin");
    let [lines, backup] = ["lines", "backup"].map(|name| files.path().join(name).display().to_string());
    // Far more than a socket holds, so that TLS is left with bytes to flush.
    let line = json!({"title": "oak", "picture": "x".repeat(200_000)}).to_string() + "\n";
    fs::write(&lines, line.repeat(100)).unwrap();
    admin.put("/shop", json!({"mappings": {"dynamic": false}})).ok();

    assert!(stdout(secrets.run("read", cluster, &["status"])).contains("c1"));
    assert!(complaint(cluster.run(&["status"])).contains("EPOCHAL_CA"));
    assert!(complaint(foreign.run("admin", cluster, &["cluster", "up"])).contains("certificate"));
    assert!(complaint(secrets.run("read", cluster, &["import", "shop", &lines])).contains("403"));
    stdout(secrets.run("write", cluster, &["import", "shop", &lines]));
    stdout(secrets.run("admin", cluster, &["backup", &backup]));
    admin.delete("/shop").ok();
    stdout(secrets.run("admin", cluster, &["restore", &backup]));
    stdout(secrets.run("admin", cluster, &["cluster", "add"]));
    stdout(secrets.run("admin", cluster, &["cluster", "remove", "a2"]));
    assert_eq!(admin.get("/shop/_count").ok()["count"], 100);
}

#[test]
fn a_key_with_a_filter_sees_only_its_documents_in_every_way_until_it_is_revoked() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let admin = secrets.client(&cluster, "admin");
    let fields = json!({"seller": {"type": "keyword"}, "title": {"type": "text"}, "typed": {"type": "completion"}});
    for index in ["shop", "other"] {
        admin.put(&format!("/{index}"), json!({"mappings": {"properties": fields}})).ok();
        for (id, seller, title) in [(1, "ann", "oak table"), (2, "bob", "oak hidden")] {
            admin.put(&format!("/{index}/_doc/{id}"), json!({"seller": seller, "title": title, "typed": title})).ok();
        }
    }
    let limits = json!({"indexes": ["sho*"], "filter": {"term": {"seller": "ann"}}});
    secrets.client(&cluster, "write").put("/_epochal/keys/ann", limits.clone()).expect(403);
    let key = admin.put("/_epochal/keys/ann", limits.clone()).ok()["key"].as_str().unwrap().to_owned();
    assert!(!admin.get("/_epochal/keys").ok().to_string().contains(&key));
    // Another gateway knows of it at once.
    let elsewhere = Client::trusting(cluster.nodes()[1].url.as_ref().unwrap(), &secrets.path("ca.pem"));
    let ann = with_password(&elsewhere, &key);

    let pit = admin.post("/shop/_search/point_in_time?keep_alive=1m", json!({})).ok()["pit_id"].take();
    let sellers = json!({"terms": {"field": "seller", "min_doc_count": 0}});
    let aggs = json!({"s": sellers, "all": {"global": {}, "aggs": {"top": {"top_hits": {}}, "s": sellers}}});
    for (path, body) in [
        ("/_search", json!({"aggs": aggs})),
        ("/shop/_search?scroll=1m", json!({"query": {"match_phrase_prefix": {"title": "oak"}}})),
        ("/_search", json!({"pit": {"id": pit}})),
        ("/shop/_search", json!({"suggest": {"s": {"prefix": "oak", "completion": {"field": "typed"}}}})),
        ("/shop/_mget", json!({"ids": ["1", "2"]})),
    ] {
        let answer = ann.post(path, body).ok().to_string();
        assert!(
            answer.contains("oak table") && !["hidden", "bob", r#""other""#].iter().any(|it| answer.contains(it)),
            "{answer}"
        );
    }
    assert_eq!(ann.get("/_count").ok()["count"], 1);
    let sliced = |id| json!({"slice": {"id": id, "max": 2}});
    let in_slices = |client: &Client| -> u64 {
        let total = |id| client.post("/shop/_search?scroll=1m", sliced(id)).ok()["hits"]["total"]["value"].as_u64();
        (0..2).filter_map(total).sum()
    };
    assert_eq!((in_slices(&ann), in_slices(&admin)), (1, 2));
    let lookup = json!({"query": {"match": {"title": "x"}}, "post_filter": {"terms": {"seller": {"index": "other", "id": "2", "path": "seller"}}}});
    ann.post("/shop/_search", lookup).expect(404);
    for path in ["/shop/_doc/2", "/shop/_source/2", "/other/_doc/1", "/other/_search", "/other/_mapping"] {
        ann.get(path).expect(404);
    }
    ann.post("/other/_search/point_in_time?keep_alive=1m", json!({})).expect(404);
    for body in [
        json!({"explain": true}),
        json!({"profile": true}),
        json!({"suggest": {"s": {"text": "hiden", "term": {"field": "title"}}}}),
        json!({"suggest": {"s": {"text": "oak hiden", "phrase": {"field": "title"}}}}),
        json!({"query": {"more_like_this": {"like": "oak oak", "fields": ["title"]}}}),
    ] {
        ann.post("/shop/_search", body).expect(403);
    }
    for path in [
        "/shop/_changes",
        "/_snapshot",
        "/_cat/indices",
        "/shop/_stats",
        "/_epochal/status",
        "/metrics",
        "/_tasks",
        "/_alias",
        "/_epochal/keys",
    ] {
        ann.get(path).expect(403);
    }
    ann.put("/shop/_doc/3", json!({"seller": "ann"})).expect(403);

    let loader = admin.put("/_epochal/keys/loader", json!({"right": "write", "indexes": ["shop"]})).ok();
    let loader = with_password(&elsewhere, loader["key"].as_str().unwrap());
    admin.put("/other/_alias/shop-alias", json!({})).ok();
    loader.put("/shop/_doc/3", json!({})).ok();
    for index in ["other", "shop-alias", "new"] {
        loader.put(&format!("/{index}/_doc/3"), json!({})).expect(403);
    }
    loader.post("/_reindex", json!({"source": {"index": "other"}, "dest": {"index": "shop"}})).expect(403);

    admin.delete("/_epochal/keys/ann").ok();
    ann.get("/shop/_doc/1").expect(401);
    with_password(&elsewhere, "epochal.loader.0000").get("/shop/_doc/1").expect(401);
    loader.get("/shop/_doc/1").ok();
}

#[test]
fn a_failing_script_tells_a_key_with_a_filter_nothing_of_other_documents() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let admin = secrets.client(&cluster, "admin");
    let listing = |n| if n == 10 { ("ann", "oak table") } else { ("bob", "table oak") };
    let lines = (0..21).flat_map(|n| [json!({"index": {}}), json!({"seller": listing(n).0, "title": listing(n).1})]);
    admin.post_lines("/shop/_bulk", lines).ok();
    let key = admin.put("/_epochal/keys/ann", json!({"filter": {"match_phrase": {"title": "oak table"}}})).ok();
    let ann = with_password(&Client::trusting(&admin.url, &secrets.path("ca.pem")), key["key"].as_str().unwrap());

    let parse = "Integer.parseInt(doc['seller.keyword'].value)";
    let spin = "int n = 0; while (doc['seller.keyword'].value == 'bob') { n++ } return n";
    for script in [parse.to_owned(), spin.to_owned()] {
        let test = json!({"script": {"script": format!("{script} > 0")}});
        for body in [
            json!({"query": test}),
            json!({"aggs": {"some": {"filter": test}}}),
            json!({"query": {"script_score": {"query": {"match_all": {}}, "script": script}}}),
            json!({"sort": {"_script": {"type": "number", "script": script}}}),
        ] {
            let answer = ann.post("/shop/_search", body).expect(403);
            assert!(!answer.to_string().contains("bob"), "{answer}");
        }
    }
    // These run only on hits.
    let body = json!({"sort": "_id", "script_fields": {"n": {"script": spin}}});
    assert_eq!(ann.post("/shop/_search", body).ok()["hits"]["hits"][0]["fields"]["n"], json!([0]));

    let count_by = |script: String| {
        let key = admin.put("/_epochal/keys/ann", json!({"filter": {"script": {"script": script}}})).ok();
        let stranger = Client::trusting(&admin.url, &secrets.path("ca.pem"));
        with_password(&stranger, key["key"].as_str().unwrap()).get("/shop/_count")
    };
    assert_eq!(count_by("doc['seller.keyword'].value == 'ann'".into()).ok()["count"], 1);
    // It fails for every document, and so hides them all.
    let answer = count_by(format!("{parse} > 0")).ok();
    assert!(answer["count"] == 0 && !answer.to_string().contains("bob"), "{answer}");

    // An alias's script does fail a search, and says why to all but such a key.
    let alias = json!({"index": "shop", "alias": "parsed", "filter": {"script": {"script": format!("{parse} > 0")}}});
    admin.post("/_aliases", json!({"actions": [{"add": alias}]})).ok();
    let of_bob = json!({"query": {"term": {"seller.keyword": "bob"}}});
    let answer = admin.post("/parsed/_count", of_bob).expect(400);
    assert!(answer.to_string().contains("bob"), "{answer}");
    let key = admin.put("/_epochal/keys/ann", json!({"filter": {"term": {"seller.keyword": "ann"}}})).ok();
    let ann = with_password(&Client::trusting(&admin.url, &secrets.path("ca.pem")), key["key"].as_str().unwrap());
    let answer = ann.get("/parsed/_count").expect(400);
    let reason = "a script has failed for a document; an API key with a filter is not told why";
    assert!(answer["error"]["reason"] == reason && !answer.to_string().contains("bob"), "{answer}");
}

#[test]
fn a_key_with_a_filter_gets_the_same_answers_however_many_terms_are_hidden() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let admin = secrets.client(&cluster, "admin");
    let code = json!({"type": "keyword", "doc_values": false});
    let orders = json!({"type": "nested", "properties": {"code": code}});
    let fields = json!({"seller": {"type": "keyword"}, "sign": code, "orders": orders});
    admin.put("/shop", json!({"mappings": {"properties": fields}})).ok();
    admin.put("/shop/_doc/own", json!({"seller": "ann", "sign": "ab", "orders": [{"code": "x"}, {"code": "c9"}]})).ok();
    let key = admin.put("/_epochal/keys/ann", json!({"filter": {"term": {"seller": "ann"}}})).ok()["key"].take();
    let ann = with_password(&Client::trusting(&admin.url, &secrets.path("ca.pem")), key.as_str().unwrap());

    let nested = |query| json!({"nested": {"path": "orders", "query": query, "inner_hits": {}}});
    let queries = [
        nested(json!({"regexp": {"orders.code": "c[0-9]+"}})),
        nested(json!({"wildcard": {"orders.code": "c?*"}})),
        nested(json!({"prefix": {"orders.code": "c"}})),
        json!({"constant_score": {"filter": {"fuzzy": {"sign": {"value": "ab", "fuzziness": 1}}}}}),
    ];
    let answers = || {
        let twice = |query| json!({"query": query, "post_filter": {"match_all": {}}, "aggs": {"s": {"terms": {"field": "seller"}}}});
        let bodies = queries.iter().flat_map(|query| [json!({"query": query}), twice(query)]);
        Vec::from_iter(bodies.map(|body| ann.post("/shop/_search?timeout=25s", body).ok()["hits"].take()))
    };
    let alone = answers();
    assert!(alone.iter().all(|hits| hits["total"]["value"] == 1), "{alone:?}");
    assert_eq!(alone[0]["hits"][0]["inner_hits"]["orders"]["hits"]["total"]["value"], 1);
    for listing in 0..17 {
        let numbers = 1000 * listing..1000 * (listing + 1);
        let orders = Value::from_iter(numbers.clone().map(|number| json!({"code": format!("c{number}")})));
        let signs = Value::from_iter(numbers.map(|number| format!("a{}", char::from_u32(0x4e00 + number).unwrap())));
        admin.post("/shop/_doc?timeout=25s", json!({"seller": "bob", "sign": signs, "orders": orders})).ok();
    }
    assert_eq!(answers(), alone);
}

#[test]
fn a_key_with_a_filter_is_not_charged_for_the_hidden_documents_that_it_asks_for() {
    let (_cluster, admin, ann) = with_added_key(json!({"filter": {"term": {"seller": "ann"}}}));
    admin
        .put(
            "/shop?timeout=25s",
            json!({"mappings": {"dynamic": false, "properties": {"seller": {"type": "keyword"}}}}),
        )
        .ok();
    admin.put("/shop/_doc/own", json!({"seller": "ann"})).ok();
    let ids = Vec::from_iter(std::iter::repeat_n("other", 3000).chain(["own"]));
    let answer = || ann.post("/shop/_mget?timeout=25s", json!({"ids": ids})).ok()["docs"].take();
    let while_absent = answer();
    assert_eq!(while_absent[3000]["_source"], json!({"seller": "ann"}));
    admin.put("/shop/_doc/other?timeout=25s", json!({"seller": "bob", "note": "x".repeat(1 << 20)})).ok();
    assert!(answer() == while_absent);
}

fn add_key(admin: &Client, name: &str, definition: serde_json::Value) -> String {
    admin.put(&format!("/_epochal/keys/{name}"), definition).ok()["key"].as_str().unwrap().into()
}

#[test]
fn an_added_key_shares_idempotency_keys_only_with_the_application_that_it_names() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let admin = secrets.client(&cluster, "admin");
    let added = |name, definition| with_password(&secrets.stranger(&cluster), &add_key(&admin, name, definition));
    let writer = |name| added(name, json!({"right": "write"}));
    let order = |client: &Client, key| {
        client.with_header("Idempotency-Key", key).post("/orders/_doc", json!({})).expect(201)["_id"].take()
    };
    // The names of their applications have the same hash.
    let (one, other) = (writer("vendor-13134"), writer("vendor-13797"));
    let first = [&one, &other, &admin].map(|client| order(client, "a"));
    assert_eq!(admin.get("/orders/_count").ok()["count"], 3);
    assert_ne!(order(&admin, "b"), order(&one, "b"));

    let last = order(&one, "c");
    admin.delete("/_epochal/keys/vendor-13134").ok();
    assert_ne!(order(&admin, "c"), last);
    added("own", json!({"right": "write", "application": "default"}));
    assert_eq!(["vendor-13797", "own"].map(|name| order(&writer(name), "a")), first[1..]);
}

#[test]
fn a_late_copy_of_a_keyed_change_of_an_api_key_has_the_same_answer_and_no_effect() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let admin = secrets.client(&cluster, "admin");
    let put = |key| add_key(&admin.with_header("Idempotency-Key", key), "ann", json!({}));
    let revoke = || admin.with_header("Idempotency-Key", "revoke").delete("/_epochal/keys/ann").ok();
    let status_with = |key: &String| with_password(&secrets.stranger(&cluster), key).get("/").status;
    let first = put("first");
    assert_eq!((&put("first"), status_with(&first)), (&first, 200));
    revoke();
    assert_eq!((&put("first"), status_with(&first)), (&first, 401));
    let second = put("second");
    revoke();
    assert_eq!([&first, &second].map(status_with), [401, 200]);
}

#[test]
fn a_request_that_was_begun_before_its_key_was_revoked_can_neither_write_nor_read_what_came_later() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let admin = secrets.client(&cluster, "admin");
    admin.put("/shop", json!({"settings": {"changes": "after"}})).ok();
    let epoch = admin.put("/shop/_doc/1", json!({})).ok()["_epoch"].take();
    let key = add_key(&admin, "feed", json!({"right": "write"}));
    let status = |stream: &mut dyn Read| {
        let mut start = [0; "HTTP/1.1 100 Continue\r\n\r\n".len()];
        stream.read_exact(&mut start).unwrap();
        String::from_utf8_lossy(&start[9..12]).into_owned()
    };
    let begin = |line: &str, headers: &str| {
        let mut stream = connect_with_tls(&format!("127.0.0.1:{}", cluster.ports.first), &secrets, None);
        let head = format!("{line}timeout=1h HTTP/1.1\r\nAuthorization: Bearer {key}\r\n{headers}\r\n");
        stream.write_all(head.as_bytes()).unwrap();
        stream
    };
    let mut waiting = begin(&format!("GET /shop/_changes?after={epoch}&wait=1m&"), "");
    let later = epoch.as_u64().unwrap() + 50;
    let pinning = ["/point_in_time?keep_alive", "?scroll"]
        .map(|path| begin(&format!("POST /shop/_search{path}=1h&min_epoch={later}&"), ""));
    let unfinished = ["PUT /shop/_doc/2?", "POST /shop/_search?"].map(|line| {
        let mut stream = begin(line, "Expect: 100-continue\r\nContent-Length: 2\r\n");
        assert_eq!(status(&mut stream), "100");
        stream
    });
    admin.delete("/_epochal/keys/feed").ok();
    admin.put("/shop/_doc/later", json!({})).ok();
    for mut stream in unfinished {
        stream.write_all(b"{}").unwrap();
        assert_eq!(status(&mut stream), "401");
    }
    assert_eq!(status(&mut waiting), "401");
    admin.get("/shop/_doc/2").expect(404);
    while admin.put("/shop/_doc/1", json!({})).ok()["_epoch"].as_u64().unwrap() < later {}
    assert_eq!(pinning.map(|mut stream| status(&mut stream)), ["401"; 2]);
    wait_until("no pin is open", || admin.get("/_epochal/status").ok()["progress"]["pins"] == 0);
}

/// A cluster, its admin, and a client with an added key.
fn with_added_key(definition: serde_json::Value) -> ((Cluster, Secrets), Client, Client) {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let admin = secrets.client(&cluster, "admin");
    let added = with_password(&secrets.stranger(&cluster), &add_key(&admin, "partner", definition));
    ((cluster, secrets), admin, added)
}

#[test]
fn one_application_cannot_take_all_the_points_in_time() {
    let ((cluster, secrets), admin, partner) = with_added_key(json!({"indexes": ["shop"]}));
    admin.put("/shop/_doc/1?timeout=25s", json!({})).ok();
    let open = |client: &Client, path: &str| client.send("POST", &format!("/shop/{path}=1h&timeout=25s"), "").status;
    let paths = ["_search/point_in_time?keep_alive", "_search?scroll"];
    let opened = paths.into_iter().cycle().take_while(|path| open(&partner, path) == 200).count();
    assert_eq!((opened, paths.map(|path| open(&partner, path))), (200, [429; 2]));
    let other = with_password(&secrets.stranger(&cluster), &add_key(&admin, "other", json!({})));
    assert_eq!(open(&other, paths[0]), 200);
    assert_eq!(admin.post("/shop/_update_by_query", json!({})).ok()["updated"], 1);
}

#[test]
fn one_key_of_the_default_application_cannot_take_all_the_points_in_time() {
    let ((cluster, secrets), admin, partner) = with_added_key(json!({"indexes": ["shop"]}));
    let [reader, writer] = ["read", "write"].map(|right| secrets.client(&cluster, right));
    admin.put("/shop/_doc/1?timeout=25s", json!({})).ok();
    let open = |client: &Client, path: &str| client.send("POST", &format!("/shop/{path}=1h&timeout=25s"), "").status;
    let paths = ["_search/point_in_time?keep_alive", "_search?scroll"];
    let opened = paths.into_iter().cycle().take_while(|path| open(&reader, path) == 200).count();
    assert_eq!((opened, paths.map(|path| open(&reader, path))), (200, [429; 2]));
    assert_eq!([&writer, &partner, &admin].map(|other| open(other, paths[1])), [200; 3]);
    assert_eq!(writer.post("/shop/_update_by_query", json!({})).ok()["updated"], 1);
}

#[test]
fn one_limited_key_cannot_take_all_the_room_for_fields() {
    let (_cluster, admin, partner) = with_added_key(json!({"right": "write", "indexes": ["partner-*"]}));
    let wide = serde_json::Value::from_iter((0..900).map(|number| (format!("{number:x<240}"), 1)));
    let write = |client: &Client, index: &str| client.post(&format!("/{index}/_doc?timeout=25s"), wide.clone());
    let refusal = (0..60).map(|day| write(&partner, &format!("partner-{day}"))).find(|it| it.status != 201).unwrap();
    write(&admin, "shop").ok();
    assert!(refusal.text.contains("whole share"), "{}", refusal.text);
}

#[test]
fn a_limited_key_is_shown_nothing_that_a_mapping_leaves_out_of_the_source() {
    let (_cluster, admin, partner) = with_added_key(json!({"right": "write", "indexes": ["shop"]}));
    let properties = json!({"note": {"type": "text", "store": true}, "parts": {"type": "nested"}});
    admin
        .put("/shop?timeout=25s", json!({"mappings": {"_source": {"excludes": ["*note"]}, "properties": properties}}))
        .ok();
    let part = json!({"note": "oak secret", "name": "oak public"});
    admin.put("/shop/_doc/1", json!({"note": "oak secret", "name": "oak public", "parts": [part]})).ok();
    let asked = json!({"_source": false, "fields": ["*"], "highlight": {"fields": {"*": {}}}});
    let nested = json!({"path": "parts", "query": {"match": {"parts.note": "oak"}}, "inner_hits": asked});
    let sort = json!({"_script": {"type": "string", "script": "params._source.toString()"}});
    let routes = [
        ("POST", "_search?q=oak", asked.to_string()),
        ("POST", "_search", json!({"_source": false, "query": {"nested": nested}}).to_string()),
        ("POST", "_search", json!({"script_fields": {"all": {"script": "params._source"}}}).to_string()),
        ("POST", "_search", json!({"sort": sort}).to_string()),
        ("POST", "_search", json!({"size": 0, "aggs": {"top": {"top_hits": {"sort": sort}}}}).to_string()),
        ("GET", "_doc/1?stored_fields=note,_source", String::new()),
    ];
    let secrets_of = |client: &Client| {
        routes.each_ref().map(|(method, path, body)| {
            let answer = client.send(method, &format!("/shop/{path}"), body).ok().to_string();
            assert!(answer.contains("public"), "{path} {body}");
            answer.contains("secret")
        })
    };
    let exclude = |paths: Value| admin.put("/shop/_mapping", json!({"_source": {"excludes": paths}})).ok();
    assert_eq!(secrets_of(&partner), [false; 6]);
    // Other keys get the values of a stored field.
    assert_eq!(secrets_of(&admin), [true, false, false, false, false, true]);
    exclude(json!([]));
    assert_eq!([secrets_of(&admin), secrets_of(&partner)], [[true; 6]; 2]);
    exclude(json!(["*note"]));
    for script in [
        "throw new IllegalArgumentException(ctx._source.toString())",
        "ctx._source.name = ctx._source.note",
        "ctx._source.name = ctx._source.parts[0].note",
    ] {
        partner.post("/shop/_update/1", json!({"script": script})).expect(403);
    }
    admin.delete("/shop").ok();
    admin.put("/shop?timeout=25s", json!({"mappings": {"_source": {"excludes": ["cost"]}}})).ok();
    admin.put("/shop/_doc/1", json!({"stock": 2, "cost": 7})).ok();
    let update = json!({"script": "ctx._source.stock -= 1", "_source": true});
    assert_eq!(partner.post("/shop/_update/1", update).ok()["get"]["_source"], json!({"stock": 1}));
    let sort = json!({"_script": {"type": "number", "script": "doc['cost'].value + params._source.size()"}});
    assert_eq!(partner.post("/shop/_search", json!({"sort": sort})).ok()["hits"]["hits"][0]["sort"][0], 8.0);
}

#[test]
fn a_limited_key_is_scored_by_the_statistics_of_just_the_indexes_that_it_covers() {
    let key = json!({"right": "read", "indexes": ["shop*"], "filter": {"term": {"seller": "ann"}}});
    let (_cluster, admin, seller) = with_added_key(key);
    for (index, other) in [("shop1", "oak chair"), ("shop2", "pine chair"), ("vault", "oak")] {
        admin.put(&format!("/{index}/_doc/1?timeout=25s"), json!({"seller": "ann", "title": "oak table"})).ok();
        admin.put(&format!("/{index}/_doc/2"), json!({"seller": "bob", "title": other})).ok();
    }
    let scores = |client: &Client, names: &str| {
        let path = format!("/{names}/_search?search_type=dfs_query_then_fetch&q=title:oak");
        let answer = client.post(&path, json!({"post_filter": {"ids": {"values": ["1"]}}})).ok();
        Vec::from_iter(answer["hits"]["hits"].as_array().unwrap().iter().map(|hit| hit["_score"].clone()))
    };
    let wanted = scores(&admin, "shop*");
    assert_eq!(wanted[0], wanted[1]);
    assert_eq!(scores(&seller, "*"), wanted);
    assert_ne!(scores(&admin, "*")[0], wanted[0]);
}

#[test]
fn a_limited_keys_update_neither_confirms_nor_quotes_a_hidden_value() {
    let (_cluster, admin, partner) = with_added_key(json!({"right": "write", "indexes": ["shop*"]}));
    let source = json!({"stock": 2, "cost": "secret", "maker": {"name": "ann", "cost": 7}, "maker.cost": 7, "parts": [{"name": "leg"}]});
    for (index, filter, of_shown) in [
        ("shop1", json!({"excludes": ["*cost"]}), "noop"),
        ("shop2", json!({"includes": ["stock", "*.name"]}), "noop"),
        ("shop3", json!({"enabled": false}), "updated"),
    ] {
        admin.put(&format!("/{index}?timeout=25s"), json!({"mappings": {"_source": filter, "dynamic": false}})).ok();
        admin.put(&format!("/{index}/_doc/1"), source.clone()).ok();
        let update = format!("/{index}/_update/1");
        let results = |client: &Client, doc: &Value| {
            let mut bulk = client
                .post_lines(&format!("/{index}/_bulk"), [json!({"update": {"_id": 1}}), json!({"doc": doc})])
                .ok();
            [
                client.post(&update, json!({"doc": doc})).ok()["result"].take(),
                bulk["items"][0]["update"]["result"].take(),
            ]
        };
        for key in ["cost", "maker", "maker.cost", "parts"] {
            let guess = json!({key: source[key]});
            assert_eq!(
                [results(&admin, &guess), results(&partner, &guess)],
                [["noop"; 2], ["updated"; 2]],
                "{filter} {guess}"
            );
        }
        assert_eq!(results(&partner, &json!({"stock": 2, "maker": {"name": "ann"}})), [of_shown; 2], "{filter}");
        for mapping in [json!({"properties": {"cost": {"type": "long"}}}), json!({"dynamic": "strict"})] {
            admin.put(&format!("/{index}/_mapping"), mapping).ok();
            let quotes = |client: &Client| {
                let answer = client.post(&update, json!({"doc": {}, "detect_noop": false})).expect(400).to_string();
                answer.contains("secret") || answer.contains("stock")
            };
            assert_eq!([quotes(&admin), quotes(&partner)], [true, false], "{filter}");
        }
    }
}

#[test]
fn a_limited_keys_update_tells_of_no_hidden_key() {
    let (_cluster, admin, partner) = with_added_key(json!({"right": "write", "indexes": ["shop"]}));
    let mappings = json!({"_source": {"includes": ["*stock"]}, "dynamic": false});
    admin.put("/shop?timeout=25s", json!({"mappings": mappings})).ok();
    let hidden = [
        json!({"acme": [1, "free"]}),
        json!({"acme": [{}, 1]}),
        json!({"acme..inc": 1}),
        json!({"acme.".repeat(25): 1}),
    ];
    for (id, deals) in hidden.iter().chain([&json!({"acme": {}})]).enumerate() {
        admin.put(&format!("/shop/_doc/{id}"), json!({"deals": deals})).ok();
    }
    assert_eq!(partner.post("/shop/_update/4", json!({"doc": {"deals": {"acme": {}}}})).ok()["result"], "updated");
    admin.put("/shop/_mapping", json!({"dynamic": true})).ok();
    for (id, deals) in hidden.iter().enumerate() {
        let quotes = |client: &Client| {
            client
                .post(&format!("/shop/_update/{id}"), json!({"doc": {"stock": 1}}))
                .expect(400)
                .to_string()
                .contains("acme")
        };
        assert_eq!([quotes(&admin), quotes(&partner)], [true, false], "{deals}");
    }
}

#[test]
fn a_key_with_a_filter_is_not_scored_by_the_mean_of_hidden_features() {
    let (_cluster, admin, seller) = with_added_key(json!({"filter": {"term": {"seller": "ann"}}}));
    admin.put("/shop?timeout=25s", json!({"mappings": {"properties": {"sold": {"type": "rank_features"}}}})).ok();
    admin.put("/shop/_doc/1", json!({"seller": "ann", "sold": {"lamp": 8}})).ok();
    let search = |saturation| json!({"query": {"rank_feature": {"field": "sold.lamp", "saturation": saturation}}});
    admin.post("/shop/_search", search(json!({}))).ok();
    seller.post("/shop/_search", search(json!({}))).expect(403);
    assert_eq!(seller.post("/shop/_search", search(json!({"pivot": 8}))).ok()["hits"]["max_score"], 0.5);
}

#[test]
fn an_added_key_is_answered_within_its_timeout_without_a_majority() {
    let ((cluster, _secrets), _, partner) = with_added_key(json!({}));
    [1, 2].into_iter().for_each(|node| cluster.freeze(node));
    let began = std::time::Instant::now();
    let (reply, took) = (partner.get("/_search?timeout=100ms"), began.elapsed());
    [1, 2].into_iter().for_each(|node| cluster.thaw(node));
    assert!(reply.status == 503 && took.as_secs() < 2, "{} after {took:?}", reply.status);
}

#[test]
fn only_an_admin_rethrottles_a_switch_and_a_limited_key_starts_no_task() {
    let ((cluster, secrets), admin, partner) = with_added_key(json!({"right": "write", "indexes": ["shop"]}));
    admin.post_lines("/shop/_bulk?timeout=25s", (0..3000).flat_map(|_| [json!({"index": {}}), json!({})])).ok();
    admin.put("/shop/_alias/front", json!({})).ok();
    let copy = json!({"source": {"index": "shop"}, "dest": {"index": "next"}});
    for path in ["/_reindex", "/shop/_update_by_query", "/shop/_delete_by_query"] {
        partner.post(path, copy.clone()).expect(403);
    }
    let task =
        admin.post("/_reindex/_switch?wait_for_completion=false&requests_per_second=1", copy).ok()["task"].take();
    let path = format!("/_reindex/{}/_rethrottle?requests_per_second=2", task.as_str().unwrap());
    secrets.client(&cluster, "write").send("POST", &path, "").expect(403);
    admin.send("POST", &path, "").ok();
}

#[test]
fn a_limited_keys_items_for_too_many_indexes_are_put_off_and_not_applied() {
    let (_cluster, admin, partner) = with_added_key(json!({"right": "write", "indexes": ["orders-*"]}));
    admin.put("/shop/_doc/1?timeout=25s", json!({})).ok();
    let statuses = |client: &Client, is_atomic: bool| {
        let names = (0..257).map(|day| format!("orders-{day}")).chain(["shop".into()]);
        let lines = names.map(|name| json!({"delete": {"_index": name, "_id": "1"}}));
        let answer = client.post_lines(&format!("/_bulk?timeout=25s&atomic={is_atomic}"), lines).ok();
        [255, 256, 257].map(|place| answer["items"][place]["delete"]["status"].clone())
    };
    assert_eq!(statuses(&partner, true), [404, 429, 429]);
    assert_eq!(statuses(&partner, false), [404, 403, 403]);
    assert_eq!(statuses(&partner.with_header("Idempotency-Key", "once"), false), [404, 403, 403]);
    admin.get("/shop/_doc/1").ok();
}

#[test]
fn to_a_limited_key_an_alias_has_only_the_indexes_that_it_may_see() {
    let (_cluster, admin, partner) = with_added_key(json!({"indexes": ["shop"]}));
    for index in ["shop", "hidden"] {
        admin.put(&format!("/{index}?timeout=25s"), json!({"aliases": {"all": {}}})).ok();
        admin.put(&format!("/{index}/_doc/1?timeout=25s"), json!({})).ok();
    }
    assert_eq!(partner.get("/all/_doc/1").ok()["_index"], "shop");
    let pit = partner.send("POST", "/all/_search/point_in_time?keep_alive=1m", "").ok()["pit_id"].take();
    assert_eq!(partner.post("/_search", json!({"pit": {"id": pit}})).ok()["hits"]["hits"][0]["_index"], "shop");
}

#[test]
fn a_key_with_a_filter_finds_the_nearest_among_its_own_documents() {
    let (_cluster, admin, ann) = with_added_key(json!({"filter": {"term": {"seller": "ann"}}}));
    let fields = json!({"seller": {"type": "keyword"}, "picture": {"type": "knn_vector", "dimension": 1}});
    admin.put("/shop?timeout=25s", json!({"mappings": {"properties": fields}})).ok();
    for id in [10, 20, 30] {
        admin.put(&format!("/shop/_doc/{id}"), json!({"seller": "ann", "picture": [id]})).ok();
    }
    let knn = json!({"knn": {"picture": {"vector": [0], "k": 2}}});
    let script = json!({"source": "100 - l1Norm(params.to, doc['picture'])", "params": {"to": [0]}});
    let searches = [
        json!({"query": knn}),
        json!({"query": {"bool": {"must_not": knn}}}),
        json!({"query": {"knn": {"picture": {"vector": [30], "k": 1, "filter": knn}}}}),
        json!({"query": {"script_score": {"query": {"match_all": {}}, "script": script}}}),
        json!({"post_filter": knn, "aggs": {"all": {"global": {}, "aggs": {"near": {"filter": knn}}}}}),
        json!({"rescore": {"query": {"rescore_query": knn}}}),
        json!({"query": {"hybrid": {"queries": [knn, {"match_all": {}}]}}, "size": 2}),
    ];
    let answers = || {
        searches.clone().map(|search| {
            let mut answer = ann.post("/shop/_search", search).ok();
            (answer["hits"].take(), answer["aggregations"].take())
        })
    };
    let alone = answers();
    assert_eq!(alone.each_ref().map(|(hits, _)| hits["total"]["value"].clone()), [2, 1, 1, 3, 2, 3, 3]);
    // These are nearer, and the one without a vector would make the script fail.
    for picture in [json!([1]), json!([2]), json!(null)] {
        admin.post("/shop/_doc", json!({"seller": "bob", "picture": picture})).ok();
    }
    assert_eq!(answers(), alone);
}
