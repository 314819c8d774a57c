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
print(sh("lscpu | grep -E 'family|^Model:' | tr -s ' \\n' ' '").stdout)
lines = groups[n].split("\n")
env, cnf = dict(os.environ, SYNOD_TUNE=tune), open(here + "/peers/innodb.cnf").read()
for l in lines:
    if l.startswith("cores "): os.sched_setaffinity(0, range(int(l.split()[1]))); print(l)
    if l.startswith("cnf "): cnf += "\n".join(l.split()[1:]) + "\n"; print(l)
    if l.startswith("env "): env.update(w.split("=", 1) for w in l.split()[1:]); print(l)
open(home + "/my.cnf", "w").write(cnf); open(tune, "w").write(""); open(home + "/bpf", "w")
if "TRIAL_HOME" not in os.environ: os.sync()
r = sh(f"{synod} up --dir {d} --port 10000 --engine mariadb --set mariadb.options_file={home}/my.cnf", env=env)
try:
    assert r.returncode == 0, r.stderr
    st = json.loads(sh(f"{synod} status --dir {d} --json").stdout)
    import glob
    pids = [int(open(f).read()) for f in sorted(glob.glob(f"{d}/**/mariadbd.pid", recursive=True))]
    sock = sorted(glob.glob(f"{d}/**/mariadb.sock", recursive=True))[st["primary"] - 1]
    pid = pids[st["primary"] - 1]
    base = f"{synod} load --dir {d} --json --quiet --keep-accounts acc --accounts {os.environ.get('TRIAL_ACCOUNTS', 1000000)}"
    sh(base + " --payment double-entry --rate 3000 --duration 2s")
    for l in lines:
        if l.startswith("sql "): print(l[4:60], sh(f"mariadb --no-defaults -S {sock} -e '{l[4:]}'").stderr[:99])
        if l.startswith("pin "):
            print(l); mine, others = l.split()[1:]
            for f in glob.glob(f"{d}/**/*.pid", recursive=True): sh(f"taskset -apc {others} {open(f).read().split()[0]}")
            sh(f"taskset -apc {others} {os.getpid()}; taskset -apc {mine} {pid}")
        if l.startswith("sessions "):
            print(l); a, b = map(int, l.split()[1].split("-"))
            for t in os.listdir(f"/proc/{pid}/task"):
                try:
                    if open(f"/proc/{pid}/task/{t}/comm").read().strip() == "mariadbd": os.sched_setaffinity(int(t), range(a, b + 1))
                except OSError: pass
        if l.startswith("trace "): sp.Popen(f"exec timeout {l.split()[1]} bpftrace -B line {here}/slow.bt", shell=True, stdout=open(home + "/bpf", "w"), stderr=sp.STDOUT)
        if "|" not in l: continue
        t, spec, *probe = [x.strip() for x in l.split("|", 2)]
        rate, conns, secs, *rest = spec.split()
        rest = " ".join(rest)
        open(tune, "w").write(t + f" z={time.time()}"); time.sleep(.1)
        if os.path.exists(tune + ".stats"): os.remove(tune + ".stats")
        kind = "" if "--payment" in rest else "--payment double-entry"
        p = sp.Popen(f"{base} {kind} --rate {rate} --connections {conns} --warmup 1s --duration {secs}s {rest}", shell=True, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
        time.sleep(1.8); open(tune, "w").write(re.sub("(text|data)=1", "", t)); a, c, t0 = stat(), cpu(pid), time.time()
        side = probe and sp.Popen(probe[0], shell=True, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, cwd=home, env=dict(env, P=str(pid), H=here))
        def busy():
            v = 0
            for f in glob.glob(f"/proc/{pid}/task/*/comm") if not helpers else helpers:
                try:
                    if "verify" in open(f).read(): v += cpu(f[6:-5])
                except OSError: pass
            return v, int(open(f"/proc/{int(open(d + '/m1/log.pid').read())}/io").read().split()[1]) >> 22, len(glob.glob(d + "/m1/log/**/*.seg", recursive=True))
        helpers, marks = [], []; was = busy()
        for s in range(int(secs) - 1):
            time.sleep(max(0, t0 + s + 1 - time.time())); now = busy() if int(secs) > 8 else was
            m = "".join(k for k, x, y in zip("csg", was, now) if x != y); was = now
            if m: marks.append(f"{s + 3}{m}")
        b, c, t0 = stat(), cpu(pid) - c, time.time() - t0
        out, err = p.communicate()
        open(tune, "w").write("idle"); time.sleep(.1)
        stats = open(tune + ".stats").read() if os.path.exists(tune + ".stats") else ""
        try: j = json.loads(out)
        except ValueError: print(l, err[-200:]); continue
        tail = sorted(s["p99_ms"] for s in j["series"][1:])
        short = re.sub(r"--(style |payment |skew )?", "", rest)[:22]
        print(f"{t}|{rate}/{conns} {short}: {j['rate']:.0f} p50 {j['p50_ms']:.1f} p99 {j['p99_ms']:.1f} ({tail[len(tail)//2]:.0f},{tail[-1]:.0f}) cpu {c*1e4/t0/max(j['rate'],1):.0f} idle {(b[3]+b[4]-a[3]-a[4])/t0/100:.0f} st {(b[7]-a[7])/100:.1f} {stats}", j["errors"] or "", "" if j["check"]["ok"] else "FAILED", flush=True)
        if rate != "max" and int(secs) > 8:
            print("  ", *(f"{s['p99_ms']:.0f}" for s in j["series"]), "|", *marks, len(open(home + "/bpf").read()))
            events = [(float(a), k, int(ms)) for a, k, ms in map(str.split, open(tune + ".slow"))]
            events += [(int(a) / 1e9 + time.time() - time.monotonic(), k.replace("mariadbd", "P" if int(q) == pid else "R"), int(ms)) for a, q, k, ms in re.findall(r"(?m)^(\d+) (\d+) (.+) (\d+)$", open(home + "/bpf").read())]
            import collections as C
            prof = C.defaultdict(C.Counter)
            if int(secs) > 20:
                side.wait()
                for k, at, ip, sym in re.findall(r"(?m)^ *(.+?) +([\d.]+): +(\w+) (.*)", sh(f"perf script -i {home}/p -F comm,time,ip,sym").stdout):
                    at = int(float(at) + time.time() - time.monotonic() - j["started_at"]) + 1
                    prof[at][k[-6:]] += 1; prof[at][k[-6:] + ":" + (sym[-22:] if "unknown" not in sym else ip[-7:-3])] += 1
            for s in sorted(j["series"][1:], key=lambda s: -s["p99_ms"])[:3]:
                by = {}
                for at, k, ms in events:
                    if s["at_s"] - 1.1 < at - j["started_at"] < s["at_s"] + .1: by[k] = max(ms, by.get(k, 0))
                print(f"  @{s['at_s']:.0f}={s['p99_ms']:.0f}", *(f"{k}={ms}" for k, ms in sorted(by.items(), key=lambda x: -x[1])[:6]))
                if int(secs) > 20:
                    here_, mean = prof[round(s["at_s"])], lambda k: sum(c[k] for c in prof.values()) / int(secs)
                    print("    ", *(f"{k}={here_[k]}/{mean(k):.0f}" for k in sorted(here_, key=lambda k: -(here_[k] - mean(k)) / (mean(k) + 3) ** .5)[:5]))
        if side and "stall" in l: print("  ", *(f"{s['rate']/1000:.1f}" for s in j["series"]), side.communicate()[0].strip(), flush=True)
    if json.loads(sh(f"{synod} status --dir {d} --json").stdout)["epoch"] != st["epoch"]: print("FAILED OVER")
finally:
    sh(f"{synod} down --dir {d}"); shutil.rmtree(d, ignore_errors=True)
