#!/usr/bin/env python3
"""Temporary: runs the next group of experiments in bench/trials on a new cluster."""
import json, os, re, shutil, subprocess as sp, sys, time
here = os.path.dirname(os.path.abspath(__file__))
home = os.environ.get("TRIAL_HOME", "/var/tmp/trial"); os.makedirs(home, exist_ok=True); os.chmod(home, 0o777)
synod = os.environ.get("TRIAL_SYNOD", here + "/../bin/synod")
groups = open(os.environ.get("TRIALS", here + "/trials")).read().strip().split("\n\n")
n = int(open(home + "/n").read()) if os.path.exists(home + "/n") else 0
open(home + "/n", "w").write(str(n + 1))
if n >= len(groups): sys.exit(0)
d, tune = home + "/c", home + "/tune"
def sh(c, **k): return sp.run(c, shell=True, capture_output=True, text=True, **k)
def stat(): return [int(x) for x in open("/proc/stat").readline().split()[1:]]
def cpu(p): return sum(int(x) for x in open(f"/proc/{p}/stat").read().rsplit(")", 1)[1].split()[11:13])
n or print(sh("lscpu | grep -E 'family|^Model:' | tr -s ' \\n' ' '").stdout)
lines = groups[n].split("\n")
env, cnf = dict(os.environ, SYNOD_TUNE=tune), open(here + "/peers/innodb.cnf").read()
for l in lines:
    if l.startswith("cores "): os.sched_setaffinity(0, range(int(l.split()[1]))); print(l)
    if l.startswith("cnf "): cnf += "\n".join(l.split()[1:]) + "\n"; print(l)
    if l.startswith("env "): env.update(w.split("=", 1) for w in l.split()[1:]); print(l)
open(home + "/my.cnf", "w").write(cnf); open(tune, "w").write(""); open(home + "/bpf", "w")
if "TRIAL_HOME" not in os.environ: os.sync()
UP = time.time()
r = sh(f"{synod} up --dir {d} --port 12000 {' '.join(l for l in lines if l.startswith('--'))} --engine mariadb --set mariadb.options_file={home}/my.cnf", env=env)
try:
    assert r.returncode == 0, r.stderr
    st = json.loads(sh(f"{synod} status --dir {d} --json").stdout)
    import glob
    pids = [int(open(f).read()) for f in sorted(glob.glob(f"{d}/**/mariadbd.pid", recursive=True))]
    sock = sorted(glob.glob(f"{d}/**/mariadb.sock", recursive=True))[st["primary"] - 1]
    pid = pids[st["primary"] - 1]
    base = f"{synod} load --dir {d} --json --quiet --keep-accounts acc --accounts {env.get('TRIAL_ACCOUNTS', 1000000)}"
    sh(base + " --payment double-entry --rate 3000 --duration 2s")
    for l in lines:
        if l.startswith("sql "): print(l[4:60], sh(f"mariadb --no-defaults -S {sock} -e '{l[4:]}'").stderr[:99])
        runners = [int(f.split("/")[4]) for f in sh(f"grep -lx synod-run /proc/{pid}/task/*/comm").stdout.split()]
        if l.startswith("policy "): print(l); [os.sched_setscheduler(t, int(l[7:]), os.sched_param(0)) for t in runners]
        if l == "perf": sp.Popen(f"sleep 2; perf record -e context-switches -c 20 --call-graph dwarf,2048 -t {','.join(map(str, runners))} -o {home}/p -- sleep .7", shell=True, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
        if l == "report":
            import collections
            stacks = collections.Counter()
            for block in sh(f"timeout 15 perf script --no-inline -i {home}/p -F ip,sym").stdout.split("\n\n"):
                frames = [x.split(None, 1) for x in block.strip().split("\n") if " " in x.strip()]
                user = [ip[-6:] if "unknown" in sym else sym[-16:] for ip, sym in frames if not ip.startswith("ffff")]
                stacks["<".join(user[1:5]) if "futex_wait" in block or "futex_do" in block else "preempted"] += 1
            print(*(f"{v} {k}" for k, v in stacks.most_common(7)), sum(stacks.values()), sep="\n")
        if "|" not in l: continue
        t, spec = [x.strip() for x in l.split("|")]
        rate, conns, secs, *rest = spec.split()
        rest = " ".join(rest)
        open(tune, "w").write(t + f" z={time.time()}"); time.sleep(.1)
        if os.path.exists(tune + ".stats"): os.remove(tune + ".stats")
        kind = "" if "--payment" in rest else "--payment double-entry"
        p = sp.Popen(f"{base} {kind} --rate {rate} --connections {conns} --warmup 1s --duration {secs}s {rest} >{home}/out 2>{home}/err", shell=True)
        samples = []
        while p.poll() is None: samples.append((time.time(), stat()[7], cpu(pid))); time.sleep(.05)
        open(tune, "w").write("off=1"); time.sleep(.1)
        stats = open(tune + ".stats").read() if os.path.exists(tune + ".stats") else ""
        try: j = json.load(open(home + "/out"))
        except ValueError: print(l, open(home + "/err").read()[-200:]); continue
        at = lambda s: min(samples, key=lambda x: abs(x[0] - j["started_at"] - s))
        span = lambda a, b: [y - x for x, y in zip(at(a), at(b))]
        took, stolen, c = span(1, 1 + int(secs))
        short = re.sub(r"--(style |payment |skew )?", "", rest)[:7]
        print(f"{t}|{rate.replace('max', '')}{short}: {j['rate']:.0f} {j['p50_ms']:.1f}/{j['p99_ms']:.1f} c{c*1e4/took/max(j['rate'],1):.0f} st{stolen/100:.1f} {stats}", *[x for x in (j["errors"], not j["check"]["ok"] and "FAILED") if x], flush=True)
        if rate != "max" and int(secs) > 8:
            print(*(f"{s['p99_ms']:.0f}/{span(s['at_s'] - 1, s['at_s'])[1]}".removesuffix("/0") for s in j["series"]))
            events = [(float(a) - j["started_at"], k, int(ms)) for a, k, ms in map(str.split, open(tune + ".slow"))]
            print("snap", *sorted({int(a) + 1 for a, k, _ in events if k == "snap" and 0 < a < int(secs) + 1}), f"up {j['started_at'] - UP:.0f}")
            for s in sorted(j["series"][1:], key=lambda s: -s["p99_ms"])[:4]:
                by = {}
                for a, k, ms in events:
                    if s["at_s"] - 1.1 < a < s["at_s"]: by.setdefault(k, []).append((ms, a))
                print(f"@{s['at_s']:.0f}={s['p99_ms']:.0f}", *(f"{len(v)}{k}{max(v)[0]}@{max(v)[1] % 1 * 1000:.0f}" for k, v in by.items()))
    if json.loads(sh(f"{synod} status --dir {d} --json").stdout)["epoch"] != st["epoch"]: print("FAILED OVER")
finally:
    sh(f"{synod} down --dir {d}"); shutil.rmtree(d, ignore_errors=True)
