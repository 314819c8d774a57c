"""`synod up` starts nobody if one member cannot start.

After `synod down`, a file stands where member 3's store was. Expected: the other two take writes. With `control` the store stays.
"""

from logkit import *

cluster = Rows().make(lease="3s")
cluster.sql("CREATE TABLE probe (id BIGINT PRIMARY KEY)")
cluster.must("down")
if not CONTROL:
    cluster.wipe(3, "store")
    write(f"{cluster.dir}/m3/store", "")
said = cluster.synod("up")
verdict(cluster.seconds_until_a_write(10) is None, said)
